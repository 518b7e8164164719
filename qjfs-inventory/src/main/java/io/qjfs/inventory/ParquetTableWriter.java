package io.qjfs.inventory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BOOLEAN;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import io.airlift.compress.zstd.ZstdCompressor;
import io.qjfs.store.inode.Inode;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** Writes Parquet with Zstandard. Each batch is a row group. */
final class ParquetTableWriter implements TableWriter {
  private static final Column[] COLUMNS = Column.values();
  private static final int STATISTICS_LENGTH = 256;
  private static final MessageType SCHEMA =
      new MessageType(
          "inode", Arrays.stream(COLUMNS).map(ParquetTableWriter::createField).toList());

  private final ParquetProperties properties = createProperties();
  private final ParquetFileWriter file;
  private final Map<String, String> metadata;

  ParquetTableWriter(OutputFile output, Map<String, String> metadata) throws IOException {
    this.metadata = metadata;
    file =
        new ParquetFileWriter(
            output, SCHEMA, ParquetFileWriter.Mode.OVERWRITE, 0, 0, null, properties);
    file.start();
  }

  @Override
  public Batch createBatch() {
    return new RowGroup();
  }

  @Override
  public synchronized void finishFile() throws IOException {
    file.end(metadata);
  }

  private synchronized void appendRowGroup(ColumnChunkPageWriteStore pages, long rowCount)
      throws IOException {
    file.startBlock(rowCount);
    pages.flushToFileWriter(file);
    file.endBlock();
  }

  private static Type createField(Column column) {
    var builder =
        switch (column.getType()) {
          case TEXT -> Types.required(BINARY).as(LogicalTypeAnnotation.stringType());
          case BOOLEAN -> Types.required(BOOLEAN);
          case INTEGER -> Types.required(INT64);
          case TIME ->
              Types.required(INT64)
                  .as(
                      LogicalTypeAnnotation.timestampType(
                          true, LogicalTypeAnnotation.TimeUnit.MILLIS));
        };
    return builder.named(column.getName());
  }

  private static ParquetProperties createProperties() {
    var builder = ParquetProperties.builder().withStatisticsTruncateLength(STATISTICS_LENGTH);
    // These rarely repeat.
    for (Column column :
        new Column[] {
          Column.PATH,
          Column.SIZE,
          Column.SPACE_CONSUMED,
          Column.MODIFICATION_TIME,
          Column.ACCESS_TIME,
          Column.INODE_ID
        }) {
      builder.withDictionaryEncoding(column.getName(), false);
    }
    return builder.build();
  }

  private final class RowGroup implements Batch {
    private final ColumnChunkPageWriteStore pages =
        new ColumnChunkPageWriteStore(
            new PageCompressor(), SCHEMA, HeapByteBufferAllocator.getInstance(), STATISTICS_LENGTH);
    private final ColumnWriteStore columns = properties.newColumnWriteStore(SCHEMA, pages);
    private final ColumnWriter[] writers =
        SCHEMA.getColumns().stream().map(columns::getColumnWriter).toArray(ColumnWriter[]::new);
    private long rowCount;

    @Override
    public void addRow(byte[] path, int pathLength, Inode inode) {
      for (Column column : COLUMNS) {
        ColumnWriter writer = writers[column.ordinal()];
        switch (column) {
          case PATH -> writer.write(Binary.fromReusedByteArray(path, 0, pathLength), 0, 0);
          case OWNER ->
              writer.write(
                  Binary.fromConstantByteArray(inode.getAttributes().getOwnerBytes()), 0, 0);
          case GROUP_NAME ->
              writer.write(
                  Binary.fromConstantByteArray(inode.getAttributes().getGroupBytes()), 0, 0);
          case PERMISSION ->
              writer.write(
                  Binary.fromConstantByteArray(Column.formatPermission(inode).getBytes(UTF_8)),
                  0,
                  0);
          case ERASURE_CODING_POLICY ->
              writer.write(
                  Binary.fromConstantByteArray(Column.formatPolicy(inode).getBytes(UTF_8)), 0, 0);
          case IS_DIRECTORY, IS_OPEN -> writer.write(column.getNumber(inode) != 0, 0, 0);
          default -> writer.write(column.getNumber(inode), 0, 0);
        }
      }
      columns.endRecord();
      rowCount++;
    }

    @Override
    public void appendRows() throws IOException {
      columns.flush();
      appendRowGroup(pages, rowCount);
    }
  }

  private static final class PageCompressor implements BytesInputCompressor {
    private final ZstdCompressor compressor = new ZstdCompressor();

    @Override
    public BytesInput compress(BytesInput page) throws IOException {
      byte[] input = page.toInputStream().readAllBytes();
      byte[] output = new byte[compressor.maxCompressedLength(input.length)];
      return BytesInput.from(
          output, 0, compressor.compress(input, 0, input.length, output, 0, output.length));
    }

    @Override
    public CompressionCodecName getCodecName() {
      return CompressionCodecName.ZSTD;
    }

    @Override
    public void release() {}
  }
}
