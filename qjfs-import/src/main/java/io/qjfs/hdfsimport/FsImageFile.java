package io.qjfs.hdfsimport;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.namenode.FSImageFormatProtobuf.SectionName;
import org.apache.hadoop.hdfs.server.namenode.FSImageUtil;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.FileSummary;
import org.apache.hadoop.hdfs.util.MD5FileUtils;
import org.apache.hadoop.io.MD5Hash;
import org.apache.hadoop.thirdparty.protobuf.Parser;
import org.apache.hadoop.util.LimitInputStream;

/** The sections of an {@code fsimage} file. Each is a sequence of length-prefixed messages. */
record FsImageFile(Path path, FileSummary summary) {
  // Those of Hadoop 3.3.0 and 3.5. Layout versions decrease.
  private static final int OLDEST_LAYOUT_VERSION = -65;
  private static final int NEWEST_LAYOUT_VERSION = -67;
  private static final int BUFFER_BYTES = 1 << 20;

  /** Reads the whole file, to compare its checksum with the one that the NameNode has saved. */
  static void verifyChecksum(Path path) throws IOException {
    MD5Hash expected = MD5FileUtils.readStoredMd5ForFile(path.toFile());
    if (expected == null) {
      throw new IOException("The image's checksum file is missing: " + path + ".md5");
    }
    MD5Hash actual = MD5FileUtils.computeMd5ForFile(path.toFile());
    if (!actual.equals(expected)) {
      throw new IOException(
          "%s is damaged: md5=%s, expectedMd5=%s".formatted(path, actual, expected));
    }
  }

  static FsImageFile openImage(Path path) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "r")) {
      FileSummary summary =
          FSImageUtil.checkFileFormat(file) ? FSImageUtil.loadSummary(file) : null;
      if (summary == null
          || summary.getLayoutVersion() > OLDEST_LAYOUT_VERSION
          || summary.getLayoutVersion() < NEWEST_LAYOUT_VERSION) {
        throw new IOException(
            "%s is not an image of Hadoop 3.3 to 3.5: layoutVersion=%s"
                .formatted(path, summary == null ? "unknown" : summary.getLayoutVersion()));
      }
      return new FsImageFile(path, summary);
    }
  }

  List<String> listUnknownSections() {
    return summary.getSectionsList().stream()
        .map(FileSummary.Section::getName)
        .filter(name -> SectionName.fromString(name) == null)
        .toList();
  }

  /** Returns the decompressed bytes. */
  InputStream openSection(SectionName name) throws IOException {
    FileSummary.Section section =
        summary.getSectionsList().stream()
            .filter(candidate -> SectionName.fromString(candidate.getName()) == name)
            .findAny()
            .orElseThrow(() -> new IOException(path + " has no section " + name));
    InputStream file = Files.newInputStream(path);
    file.skipNBytes(section.getOffset());
    var bytes =
        new BufferedInputStream(new LimitInputStream(file, section.getLength()), BUFFER_BYTES);
    return FSImageUtil.wrapInputStreamForCompression(
        new Configuration(false), summary.getCodec(), bytes);
  }

  /** Returns the first message of a section. */
  <T> T readHeader(SectionName name, Parser<T> parser) throws IOException {
    try (InputStream input = openSection(name)) {
      return parser.parseDelimitedFrom(input);
    }
  }
}
