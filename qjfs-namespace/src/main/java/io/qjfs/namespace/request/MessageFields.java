package io.qjfs.namespace.request;

import static io.qjfs.protocol.wire.ProtoReader.LENGTH_DELIMITED;
import static io.qjfs.protocol.wire.ProtoReader.VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.protocol.wire.MalformedMessageException;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.RemoteError;
import java.util.Arrays;

/**
 * An index of the varint and length-delimited fields of a protobuf message, for hot calls. A getter
 * fails unless the field is present with the getter's wire type. The last occurrence counts.
 */
public final class MessageFields {
  private final byte[] message;

  /** By field number: the varint, or {@code offset << 32 | length}. */
  private final long[] values;

  private int varintFields;
  private int delimitedFields;

  public MessageFields(byte[] message, int lastField) throws RemoteError {
    this(message, 0, message.length, lastField);
  }

  private MessageFields(byte[] message, int offset, int length, int lastField) throws RemoteError {
    this.message = message;
    values = new long[lastField + 1];
    try {
      indexFields(offset, length);
    } catch (MalformedMessageException e) {
      throw e.toRemoteError();
    }
  }

  private void indexFields(int offset, int messageLength) {
    ProtoReader reader = new ProtoReader();
    reader.reset(message, offset, messageLength);
    while (reader.hasRemaining()) {
      int tag = reader.readTag();
      int field = tag >>> 3;
      if (field < values.length && (tag & 7) == VARINT) {
        values[field] = reader.readVarint();
        varintFields |= 1 << field;
        delimitedFields &= ~(1 << field);
      } else if (field < values.length && (tag & 7) == LENGTH_DELIMITED) {
        int length = reader.readLength();
        values[field] = ((long) reader.getPosition() << 32) | length;
        reader.skipBytes(length);
        delimitedFields |= 1 << field;
        varintFields &= ~(1 << field);
      } else {
        reader.skipField(tag);
      }
    }
  }

  public boolean hasField(int field) {
    return ((varintFields | delimitedFields) & (1 << field)) != 0;
  }

  public long getLong(int field) throws RemoteError {
    return getValue(field, varintFields);
  }

  public long getLongOrZero(int field) throws RemoteError {
    return hasField(field) ? getLong(field) : 0;
  }

  public boolean getBoolean(int field) throws RemoteError {
    return getLong(field) != 0;
  }

  public byte[] getBytes(int field) throws RemoteError {
    long range = getValue(field, delimitedFields);
    int offset = (int) (range >>> 32);
    return Arrays.copyOfRange(message, offset, offset + (int) range);
  }

  /** Returns the empty string for an absent field. */
  public String getString(int field) throws RemoteError {
    if (!hasField(field)) {
      return "";
    }
    long range = getValue(field, delimitedFields);
    return new String(message, (int) (range >>> 32), (int) range, UTF_8);
  }

  public PathName getPath(int field) throws RemoteError {
    return PathName.parse(getBytes(field));
  }

  public MessageFields getMessage(int field, int lastField) throws RemoteError {
    long range = getValue(field, delimitedFields);
    return new MessageFields(message, (int) (range >>> 32), (int) range, lastField);
  }

  private long getValue(int field, int presentFields) throws RemoteError {
    if ((presentFields & (1 << field)) == 0) {
      throw new MalformedMessageException("missing required field=" + field).toRemoteError();
    }
    return values[field];
  }
}
