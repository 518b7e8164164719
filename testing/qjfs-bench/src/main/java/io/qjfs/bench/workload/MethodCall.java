package io.qjfs.bench.workload;

import static io.qjfs.protocol.wire.ProtoWriter.writeStringField;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.qjfs.bench.driver.CallType;
import io.qjfs.bench.driver.ClientIdentity;
import io.qjfs.bench.driver.Operation;
import io.qjfs.bench.driver.WrongAnswerException;
import io.qjfs.protocol.client.RpcMethod;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.Protocols;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ClientNamenodeProtocol;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.FieldDescriptor;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.MethodDescriptor;
import org.apache.hadoop.thirdparty.protobuf.DynamicMessage;
import org.apache.hadoop.thirdparty.protobuf.Message;
import org.apache.hadoop.thirdparty.protobuf.TextFormat;
import org.jspecify.annotations.Nullable;

/**
 * One client method with a request and an expected reply in protobuf text format. In the request, a
 * string that starts with {@code @} is the entry's path followed by the rest of the string, and
 * {@code @..} is its parent. The reply must contain the expected fields and may have others.
 */
public final class MethodCall {
  private static final String PATH_MARKER = "@";
  private static final int MAX_ALWAYS_DECODED_BYTES = 256;

  /** A path, and the block that replies have assigned to it. One call at a time uses it. */
  public static final class Entry {
    private final String path;
    LocatedBlockProto allocation = LocatedBlockProto.getDefaultInstance();
    ExtendedBlockProto latestBlock = ExtendedBlockProto.getDefaultInstance();

    public Entry(String path) {
      this.path = path;
    }
  }

  private final CallType type;
  private final RpcMethod method;
  private final Map<Integer, String> pathSuffixByField = new TreeMap<>();
  private final byte[] constantFields;
  private final Message expectedReply;
  private final boolean returnsBlock;
  private String label;
  private boolean isRare;
  private boolean listsNodes;
  private @Nullable Function<Entry, Message.Builder> blockFields;

  private MethodCall(CallType type, String name, String requestText, String replyText) {
    this.type = type;
    method = new RpcMethod(Protocols.CLIENT, name);
    MethodDescriptor descriptor = ClientNamenodeProtocol.getDescriptor().findMethodByName(name);
    var request = DynamicMessage.newBuilder(descriptor.getInputType());
    var reply = DynamicMessage.newBuilder(descriptor.getOutputType());
    try {
      TextFormat.merge(requestText, request);
      TextFormat.merge(replyText, reply);
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException("Invalid definition of method=" + name, e);
    }
    request
        .buildPartial()
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (value instanceof String text && text.startsWith(PATH_MARKER)) {
                pathSuffixByField.put(field.getNumber(), text.substring(PATH_MARKER.length()));
                request.clearField(field);
              }
            });
    constantFields = request.buildPartial().toByteArray();
    expectedReply = reply.buildPartial();
    returnsBlock = name.equals("addBlock") || name.equals("updateBlockForPipeline");
    label = name;
  }

  static MethodCall defineRead(String name, String request, String reply) {
    return new MethodCall(CallType.OTHER_READ, name, request, reply);
  }

  static MethodCall defineChange(String name, String request, String reply) {
    return new MethodCall(CallType.OTHER_CHANGE, name, request, reply);
  }

  MethodCall setLabel(String newLabel) {
    label = newLabel;
    return this;
  }

  MethodCall setRare() {
    isRare = true;
    return this;
  }

  MethodCall setListsNodes() {
    listsNodes = true;
    return this;
  }

  MethodCall setBlockFields(Function<Entry, Message.Builder> fields) {
    blockFields = fields;
    return this;
  }

  public String getLabel() {
    return label;
  }

  /** Returns whether a server may walk the whole directory, so that fewer calls must suffice. */
  public boolean isRare() {
    return isRare;
  }

  /** Returns whether the reply grows with the number of storage nodes. */
  public boolean listsNodes() {
    return listsNodes;
  }

  public Operation newOperation(Entry entry) {
    return new Invocation(entry);
  }

  /** A repeated field must start with the expected elements. */
  private static boolean matchesValue(@Nullable Object actual, Object expected) {
    if (actual instanceof Message message && expected instanceof Message fields) {
      return fields.getAllFields().entrySet().stream()
          .allMatch(
              entry ->
                  (entry.getKey().isRepeated() || message.hasField(entry.getKey()))
                      && (matchesValue(message.getField(entry.getKey()), entry.getValue())
                          || isUnknownCount(message, entry.getKey())));
    }
    if (actual instanceof List<?> list && expected instanceof List<?> prefix) {
      return list.size() >= prefix.size()
          && IntStream.range(0, prefix.size())
              .allMatch(index -> matchesValue(list.get(index), requireNonNull(prefix.get(index))));
    }
    return expected.equals(actual);
  }

  /** A server reports -1 missing blocks until it has counted them. */
  private static boolean isUnknownCount(Message message, FieldDescriptor field) {
    return field.getName().equals("missing_blocks") && message.getField(field).equals(-1L);
  }

  private final class Invocation implements Operation {
    private final Entry entry;
    private final String path;

    Invocation(Entry entry) {
      this.entry = entry;
      path = entry.path;
    }

    @Override
    public CallType getCallType() {
      return type;
    }

    @Override
    public RpcMethod getMethod() {
      return method;
    }

    @Override
    public void writeRequest(ByteBuf request, ClientIdentity client) {
      pathSuffixByField.forEach(
          (field, suffix) ->
              writeStringField(
                  request,
                  field,
                  suffix.equals("..") ? path.substring(0, path.lastIndexOf('/')) : path + suffix));
      request.writeBytes(constantFields);
      if (blockFields != null) {
        request.writeBytes(blockFields.apply(entry).buildPartial().toByteArray());
      }
    }

    @Override
    public long processReply(ProtoReader reply) {
      if (expectedReply.getSerializedSize() == 0
          && reply.getLimit() - reply.getPosition() > MAX_ALWAYS_DECODED_BYTES) {
        // Decoding a page of a listing would cost the driver more than encoding it costs a server.
        return FINISHED;
      }
      Message.Builder actual = expectedReply.newBuilderForType();
      try {
        actual.mergeFrom(
            reply.getArray(), reply.getPosition(), reply.getLimit() - reply.getPosition());
        if (returnsBlock) {
          reply.readTag();
          storeBlock(LocatedBlockProto.parseFrom(reply.readBytes()));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      if (!matchesValue(actual.buildPartial(), expectedReply)) {
        throw new WrongAnswerException(
            "reply",
            TextFormat.shortDebugString(expectedReply),
            TextFormat.shortDebugString(actual));
      }
      return FINISHED;
    }

    private void storeBlock(LocatedBlockProto block) {
      entry.latestBlock = block.getB();
      if (method.getName().equals("addBlock")) {
        entry.allocation = block;
      }
    }

    @Override
    public String getPath() {
      return path;
    }
  }
}
