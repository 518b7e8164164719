package io.qjfs.inventory;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import io.qjfs.store.inode.Inode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Writes RFC 4180 in UTF-8, with a header. With compression, each batch is a gzip member. */
final class CsvTableWriter implements TableWriter {
  private static final Column[] COLUMNS = Column.values();

  /** A spreadsheet evaluates a cell that starts with one of these, or drops its apostrophe. */
  private static final String SPECIAL_FIRST_CHARACTERS = "=+-@\t\r\n'";

  private final OutputStream output;
  private final boolean isCompressed;

  CsvTableWriter(OutputStream output, boolean isCompressed) throws IOException {
    this.output = output;
    this.isCompressed = isCompressed;
    var header = new CsvBatch();
    header.csv.writeRecord(Arrays.stream(COLUMNS).map(Column::getName).toList());
    header.appendRows();
  }

  @Override
  public Batch createBatch() {
    try {
      return new CsvBatch();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void finishFile() throws IOException {
    output.flush();
  }

  private synchronized void appendBytes(ByteArrayOutputStream bytes) throws IOException {
    bytes.writeTo(output);
  }

  private static String escapeFormula(String name) {
    return !name.isEmpty() && SPECIAL_FIRST_CHARACTERS.indexOf(name.charAt(0)) >= 0
        ? "'" + name
        : name;
  }

  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(OutputStream output) throws IOException {
      super(output, 1 << 16);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }

  private final class CsvBatch implements Batch {
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final String[] fields = new String[COLUMNS.length];
    private final CsvWriter csv;

    CsvBatch() throws IOException {
      csv =
          CsvWriter.builder()
              .quoteStrategy(QuoteStrategies.ALWAYS)
              .build(isCompressed ? new FastGzipStream(bytes) : bytes, UTF_8);
    }

    @Override
    public void addRow(byte[] path, int pathLength, Inode inode) {
      for (Column column : COLUMNS) {
        fields[column.ordinal()] =
            switch (column) {
              case PATH -> new String(path, 0, pathLength, UTF_8);
              case OWNER -> escapeFormula(inode.getAttributes().getOwner());
              case GROUP_NAME -> escapeFormula(inode.getAttributes().getGroup());
              case PERMISSION -> Column.formatPermission(inode);
              case ERASURE_CODING_POLICY -> Column.formatPolicy(inode);
              default -> formatNumber(column.getType(), column.getNumber(inode));
            };
      }
      csv.writeRecord(fields);
    }

    private static String formatNumber(Column.Type type, long value) {
      return switch (type) {
        case BOOLEAN -> Boolean.toString(value != 0);
        case TIME -> Instant.ofEpochMilli(value).toString();
        case INTEGER, TEXT -> Long.toString(value);
      };
    }

    @Override
    public void appendRows() throws IOException {
      csv.close();
      appendBytes(bytes);
    }
  }
}
