package io.qjfs.hdfsimport;

import static org.apache.hadoop.hdfs.server.common.HdfsServerConstants.INVALID_TXID;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.hadoop.hdfs.server.namenode.EditLogFileInputStream;
import org.apache.hadoop.hdfs.server.namenode.FSEditLogOp;
import org.apache.hadoop.hdfs.server.namenode.FSEditLogOpCodes;

/** Checks that an image is the NameNode's last state. */
final class LaterEdits {
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("edits_(?:inprogress_\\d{19}|\\d{19}-(\\d{19}))");

  /** A NameNode writes these also in safe mode. They change nothing that is imported. */
  private static final Set<FSEditLogOpCodes> IGNORED_OPCODES =
      Set.of(
          FSEditLogOpCodes.OP_START_LOG_SEGMENT,
          FSEditLogOpCodes.OP_END_LOG_SEGMENT,
          FSEditLogOpCodes.OP_UPDATE_MASTER_KEY);

  private LaterEdits() {}

  static void checkEdits(Path nameDirectory, Path editsDirectory, long imageTxid, Refusals refusals)
      throws IOException {
    long nextTxid = imageTxid + 1;
    for (MatchResult segment : NameDirectory.listFiles(editsDirectory, SEGMENT_NAME)) {
      if (segment.group(1) != null && Long.parseLong(segment.group(1)) < nextTxid) {
        continue;
      }
      try (var input =
          new EditLogFileInputStream(
              editsDirectory.resolve("current", segment.group()).toFile(),
              INVALID_TXID,
              INVALID_TXID,
              segment.group(1) == null)) {
        for (FSEditLogOp edit = input.readOp(); edit != null; edit = input.readOp()) {
          long txid = edit.getTransactionId();
          nextTxid += txid == nextTxid ? 1 : 0;
          if (txid > imageTxid && !IGNORED_OPCODES.contains(edit.opCode)) {
            refusals.addText(
                "Edits after the image (run 'hdfs dfsadmin -saveNamespace' in safe mode)",
                "%s at txid %d".formatted(edit.opCode, txid));
          }
        }
      }
    }
    long seenTxid =
        Long.parseLong(Files.readString(nameDirectory.resolve("current", "seen_txid")).strip());
    // A NameNode starts a segment after every image, except that of a format.
    if (nextTxid <= seenTxid || (imageTxid > 0 && nextTxid == imageTxid + 1)) {
      refusals.addText(
          "An edit log that is missing, so the image may be outdated (pass --edits-directory)",
          "txid %d is not in %s".formatted(nextTxid, editsDirectory));
    }
  }
}
