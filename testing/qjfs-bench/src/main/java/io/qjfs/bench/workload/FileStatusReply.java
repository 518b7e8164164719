package io.qjfs.bench.workload;

import static io.qjfs.protocol.wire.ProtoReader.LENGTH_DELIMITED;
import static io.qjfs.protocol.wire.ProtoReader.VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.bench.driver.WrongAnswerException;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.storagesim.site.WordTable;
import java.util.Arrays;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.jspecify.annotations.Nullable;

/** Reusable decoder of an HdfsFileStatusProto. */
final class FileStatusReply {
  static final int DIRECTORY_TYPE = 1;
  static final int FILE_TYPE = 2;

  /** Set in {@link #permission} from the flags, because the stock client drops the sent bit. */
  static final int ACL_BIT = 1 << 12;

  static final int ERASURE_CODED_BIT = 1 << 14;

  /** A string field, as a range of the reader's array. */
  static final class Text {
    private byte[] array = new byte[0];
    private int offset;
    private int length;

    private void readField(ProtoReader reader) {
      length = reader.readLength();
      array = reader.getArray();
      offset = reader.getPosition();
      reader.skipBytes(length);
    }

    /** Compares with an ASCII string. Null disables the check. */
    void checkEquals(String field, @Nullable String expected) {
      if (expected == null) {
        return;
      }
      boolean equal = expected.length() == length;
      for (int index = 0; equal && index < length; index++) {
        equal = array[offset + index] == expected.charAt(index);
      }
      if (!equal) {
        throw new WrongAnswerException(field, expected, this);
      }
    }

    void checkEquals(String field, WordTable words, int expectedIndex) {
      if (!words.matchesWord(expectedIndex, array, offset, length)) {
        throw new WrongAnswerException(field, words.getWord(expectedIndex), this);
      }
    }

    void checkEquals(String field, byte[] expected, int expectedLength) {
      if (!Arrays.equals(array, offset, offset + length, expected, 0, expectedLength)) {
        throw new WrongAnswerException(field, new String(expected, 0, expectedLength, UTF_8), this);
      }
    }

    @Override
    public String toString() {
      return new String(array, offset, length, UTF_8);
    }
  }

  final Text name = new Text();
  final Text owner = new Text();
  final Text group = new Text();
  int type;
  long length;
  int permission;
  long modificationTime;
  int replication;
  long blockSize;
  long inodeId;
  int childCount;

  void readMessage(ProtoReader reader) {
    clearFields();
    int flags = 0;
    int limit = reader.beginMessage();
    while (reader.hasRemaining()) {
      int tag = reader.readTag();
      switch (tag) {
        case (1 << 3) | VARINT -> type = reader.readInt();
        case (2 << 3) | LENGTH_DELIMITED -> name.readField(reader);
        case (3 << 3) | VARINT -> length = reader.readVarint();
        case (4 << 3) | LENGTH_DELIMITED -> {
          int statusLimit = reader.beginMessage();
          reader.readTag();
          permission = reader.readInt();
          reader.endMessage(statusLimit);
        }
        case (5 << 3) | LENGTH_DELIMITED -> owner.readField(reader);
        case (6 << 3) | LENGTH_DELIMITED -> group.readField(reader);
        case (7 << 3) | VARINT -> modificationTime = reader.readVarint();
        case (10 << 3) | VARINT -> replication = reader.readInt();
        case (11 << 3) | VARINT -> blockSize = reader.readVarint();
        case (13 << 3) | VARINT -> inodeId = reader.readVarint();
        case (14 << 3) | VARINT -> childCount = reader.readInt();
        case (HdfsFileStatusProto.FLAGS_FIELD_NUMBER << 3) | VARINT -> flags = reader.readInt();
        default -> reader.skipField(tag);
      }
    }
    permission =
        (permission & ~(ACL_BIT | ERASURE_CODED_BIT))
            | ((flags & HdfsFileStatusProto.Flags.HAS_ACL_VALUE) == 0 ? 0 : ACL_BIT)
            | ((flags & HdfsFileStatusProto.Flags.HAS_EC_VALUE) == 0 ? 0 : ERASURE_CODED_BIT);
    reader.endMessage(limit);
  }

  private void clearFields() {
    name.length = 0;
    owner.length = 0;
    group.length = 0;
    type = 0;
    length = -1;
    permission = -1;
    modificationTime = -1;
    replication = 0;
    blockSize = 0;
    inodeId = 0;
    childCount = -1;
  }
}
