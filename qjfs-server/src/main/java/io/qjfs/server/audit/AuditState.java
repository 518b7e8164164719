package io.qjfs.server.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.qjfs.common.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The audit log's file in the data directory, which outlives both its buffer and its log files.
 *
 * @param fileNumber the highest number that a log file has had
 * @param isComplete whether the server has stopped after syncing every entry
 */
record AuditState(long fileNumber, boolean isComplete) {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditState.class);
  private static final String FILE_NAME = "audit-state";
  private static final Pattern CONTENT =
      Pattern.compile("file-number=([0-9]{1,10})\ncomplete=(true|false)\n");

  static AuditState readFrom(Path dataDirectory) {
    try {
      Matcher content =
          CONTENT.matcher(Files.readString(dataDirectory.resolve(FILE_NAME), ISO_8859_1));
      if (!content.matches()) {
        throw new IOException("The content is damaged");
      }
      return new AuditState(
          Long.parseLong(content.group(1)), Boolean.parseBoolean(content.group(2)));
    } catch (NoSuchFileException _) {
      return new AuditState(0, true);
    } catch (IOException e) {
      LOGGER.warn("Cannot read {}: {}", dataDirectory.resolve(FILE_NAME), e.toString());
      return new AuditState(0, false);
    }
  }

  /** Only logs a failure, because the log files may be on a disk that works. */
  void writeTo(Path dataDirectory) {
    try {
      PrivateFiles.writeFile(
          dataDirectory.resolve(FILE_NAME),
          "file-number=" + fileNumber + "\ncomplete=" + isComplete + "\n");
    } catch (IOException e) {
      LOGGER.warn("Cannot write {}: {}", dataDirectory.resolve(FILE_NAME), e.toString());
    }
  }
}
