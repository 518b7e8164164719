package io.qjfs.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.namespace.call.ServerAction;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.auth.CallerContext;
import io.qjfs.protocol.wire.RemoteError;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;

/**
 * Encodes audit entries as binary records, and formats each as one JSON line. A record is the time,
 * followed by the UTF-8 value and a terminator for each field. A change of an existing record's
 * encoding or text needs a new version of {@link AuditBuffer}. An instance is not thread-safe.
 */
final class AuditRecords {
  private static final SerializedString TIME = new SerializedString("time");
  private static final String BASIC_FIELDS =
      "user realUser auth ip method source destination detail error message";
  private static final List<SerializedString> FIELD_NAMES = splitNames(BASIC_FIELDS);

  /** The fields of a record in which {@link #CONTEXT_TAG} follows the time. */
  private static final List<SerializedString> CONTEXT_FIELD_NAMES =
      splitNames(BASIC_FIELDS + " proxyIp context");

  // None of these bytes occurs in UTF-8.
  private static final byte TERMINATOR = (byte) 0xFF;
  private static final byte DROP_TAG = (byte) 0xFE;
  private static final byte CONTEXT_TAG = (byte) 0xFD;

  private static final byte[] NO_VALUE = {};
  private static final long UNKNOWN_COUNT = -1;

  private long formattedTimeMillis = Long.MIN_VALUE;
  private SerializedString formattedTime = new SerializedString("");

  private static List<SerializedString> splitNames(String names) {
    return Stream.of(names.split(" ")).map(SerializedString::new).toList();
  }

  /** Encodes a call. Values are truncated to {@code maxFieldLength} characters. */
  static byte[] encodeCall(
      long timeMillis,
      Caller caller,
      String method,
      ChangeDescription description,
      @Nullable RemoteError error,
      int maxFieldLength) {
    String errorClass = error == null ? "" : error.getClassName();
    @Nullable String[] values = {
      caller.user(),
      caller.realUser(),
      caller.authenticationMethod().name(),
      caller.clientAddress().getHostAddress(),
      method,
      description.source(),
      description.destination(),
      description.detail(),
      errorClass.substring(errorClass.lastIndexOf('.') + 1),
      error == null ? null : error.getMessage()
    };
    CallerContext context = caller.context();
    if (context != null) {
      values = Arrays.copyOf(values, CONTEXT_FIELD_NAMES.size());
      values[values.length - 2] =
          caller.isRelayed() ? caller.remoteAddress().getHostAddress() : null;
      values[values.length - 1] = context.text();
    }
    return encodeValues(timeMillis, values, maxFieldLength);
  }

  static byte[] encodeAction(
      long timeMillis,
      String superuser,
      ServerAction action,
      @Nullable RemoteError error,
      int maxFieldLength) {
    ChangeDescription description = action.description();
    @Nullable String[] values = {
      superuser,
      null,
      "SERVER",
      null,
      action.method(),
      description.source(),
      description.destination(),
      description.detail(),
      error == null ? null : error.getClassName(),
      null
    };
    return encodeValues(timeMillis, values, maxFieldLength);
  }

  private static byte[] encodeValues(
      long timeMillis, @Nullable String[] values, int maxFieldLength) {
    byte[][] fields = new byte[values.length][];
    boolean hasContext = values.length == CONTEXT_FIELD_NAMES.size();
    int recordBytes = Long.BYTES + (hasContext ? 1 : 0);
    for (int index = 0; index < values.length; index++) {
      fields[index] = encodeValue(values[index], maxFieldLength);
      recordBytes += fields[index].length + 1;
    }
    ByteBuffer record = ByteBuffer.allocate(recordBytes).putLong(timeMillis);
    if (hasContext) {
      record.put(CONTEXT_TAG);
    }
    for (byte[] field : fields) {
      record.put(field).put(TERMINATOR);
    }
    return record.array();
  }

  private static byte[] encodeValue(@Nullable String value, int maxLength) {
    if (value == null) {
      return NO_VALUE;
    }
    return (value.length() <= maxLength ? value : value.substring(0, maxLength) + "[truncated]")
        .getBytes(UTF_8);
  }

  /** Encodes the line that stands for {@code droppedCount} lost entries. */
  static byte[] encodeDrop(long timeMillis, long droppedCount) {
    return ByteBuffer.allocate(2 * Long.BYTES + 1)
        .putLong(timeMillis)
        .put(DROP_TAG)
        .putLong(droppedCount)
        .array();
  }

  /** Encodes the line that stands for an unknown number of lost entries. */
  static byte[] encodeBufferLoss(long timeMillis) {
    return encodeDrop(timeMillis, UNKNOWN_COUNT);
  }

  /** Writes the line of the record at the start of {@code bytes}. */
  void formatRecord(byte[] bytes, JsonGenerator json) {
    ByteBuffer record = ByteBuffer.wrap(bytes);
    if (record.getLong(0) != formattedTimeMillis) {
      formattedTimeMillis = record.getLong(0);
      formattedTime = new SerializedString(Instant.ofEpochMilli(formattedTimeMillis).toString());
    }
    json.writeStartObject().writeName(TIME).writeString(formattedTime);
    int start = Long.BYTES;
    if (bytes[start] == DROP_TAG && record.getLong(start + 1) == UNKNOWN_COUNT) {
      json.writeBooleanProperty("bufferLost", true);
    } else if (bytes[start] == DROP_TAG) {
      json.writeNumberProperty("droppedEntries", record.getLong(start + 1));
    } else {
      boolean hasContext = bytes[start] == CONTEXT_TAG;
      start += hasContext ? 1 : 0;
      for (SerializedString name : hasContext ? CONTEXT_FIELD_NAMES : FIELD_NAMES) {
        int end = start;
        while (bytes[end] != TERMINATOR) {
          end++;
        }
        if (end > start) {
          json.writeName(name).writeUTF8String(bytes, start, end - start);
        }
        start = end + 1;
      }
    }
    json.writeEndObject().writeRaw('\n');
  }
}
