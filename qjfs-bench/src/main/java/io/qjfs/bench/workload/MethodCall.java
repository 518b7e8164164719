package io.qjfs.bench.workload;

import static io.qjfs.protocol.ProtoWriter.writeStringField;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.qjfs.bench.driver.CallType;
import io.qjfs.bench.driver.ClientIdentity;
import io.qjfs.bench.driver.Operation;
import io.qjfs.bench.driver.WrongAnswerException;
import io.qjfs.protocol.ProtoReader;
import io.qjfs.protocol.Protocols;
import io.qjfs.protocol.client.RpcMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ClientNamenodeProtocol;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.MethodDescriptor;
import org.apache.hadoop.thirdparty.protobuf.DynamicMessage;
import org.apache.hadoop.thirdparty.protobuf.Message;
import org.apache.hadoop.thirdparty.protobuf.TextFormat;
import org.jspecify.annotations.Nullable;

/**
 * One client method with a request and an expected reply in protobuf text format. In the request, a
 * string that starts with {@code @} is the entry's path followed by the rest of the string. The
 * reply must contain the expected fields and may have others.
 */
public final class MethodCall {
  private static final String PATH_MARKER = "@";
  private static final String TRUE = "result: true";
  private static final String ATTRIBUTE = "{ namespace: USER name: 'sample' value: 'NA12878' }";
  private static final String ACL_ENTRY =
      "{ type: USER scope: ACCESS permissions: READ name: 'guest' }";

  /** The life of an entry: it is absent before the first call and after the last. */
  public static final List<MethodCall> SEQUENCE =
      List.of(
          defineRead("msync", "", ""),
          defineRead("getServerDefaults", "", "serverDefaults { blockSize: 134217728 }"),
          defineRead("getFsStats", "", "missing_blocks: 0"),
          defineChange("mkdirs", "src: '@' masked { perm: 0755 } createParent: true", TRUE),
          defineChange("setQuota", "path: '@' namespaceQuota: 100 storagespaceQuota: 1000", ""),
          defineRead("getQuotaUsage", "path: '@'", "usage { fileAndDirectoryCount: 1 quota: 100 }"),
          defineRead(
              "getContentSummary", "path: '@'", "summary { directoryCount: 1 spaceQuota: 1000 }"),
          defineChange("rename2", "src: '@' dst: '@.directory' overwriteDest: false", ""),
          defineChange("delete", "src: '@.directory' recursive: true", TRUE),
          defineChange(
              "create",
              "src: '@' masked { perm: 0644 } clientName: 'writer' createFlag: 1 createParent:"
                  + " false replication: 3 blockSize: 134217728",
              "fs { fileType: IS_FILE length: 0 }"),
          defineChange("complete", "src: '@' clientName: 'writer'", TRUE),
          defineChange("append", "src: '@' clientName: 'writer' flag: 4", "stat { length: 0 }"),
          defineChange("fsync", "src: '@' client: 'writer'", ""),
          defineRead("renewLease", "clientName: 'writer'", ""),
          defineRead("isFileClosed", "src: '@'", "result: false"),
          defineChange("recoverLease", "src: '@' clientName: 'other'", TRUE),
          defineChange("truncate", "src: '@' newLength: 0 clientName: 'writer'", TRUE),
          defineChange("setPermission", "src: '@' permission { perm: 0640 }", ""),
          defineChange("setOwner", "src: '@' username: 'analyst1' groupname: 'lab001'", ""),
          defineChange("setTimes", "src: '@' mtime: 1000 atime: 2000", ""),
          defineChange("setReplication", "src: '@' replication: 2", TRUE),
          defineRead(
              "getFileInfo",
              "src: '@'",
              "fs { permission { perm: 0640 } owner: 'analyst1' modification_time: 1000"
                  + " block_replication: 2 }"),
          defineRead(
              "getLocatedFileInfo", "src: '@'", "fs { locations { underConstruction: false } }"),
          defineRead(
              "getBlockLocations", "src: '@' offset: 0 length: 1", "locations { fileLength: 0 }"),
          defineRead(
              "getListing",
              "src: '@' startAfter: '' needLocation: false",
              "dirList { partialListing { group: 'lab001' } remainingEntries: 0 }"),
          defineRead("getPreferredBlockSize", "filename: '@'", "bsize: 134217728"),
          defineRead("checkAccess", "path: '@' mode: READ", ""),
          defineChange("setXAttr", "src: '@' flag: 1 xAttr " + ATTRIBUTE, ""),
          defineRead("getXAttrs", "src: '@'", "xAttrs " + ATTRIBUTE),
          defineRead("listXAttrs", "src: '@'", "xAttrs { name: 'sample' }"),
          defineChange("removeXAttr", "src: '@' xAttr " + ATTRIBUTE, ""),
          defineChange("modifyAclEntries", "src: '@' aclSpec " + ACL_ENTRY, ""),
          defineRead("getAclStatus", "src: '@'", "result { entries " + ACL_ENTRY + " }"),
          defineChange("removeAcl", "src: '@'", ""),
          defineChange("rename", "src: '@' dst: '@.file'", TRUE),
          defineChange("delete", "src: '@.file' recursive: false", TRUE));

  private final CallType type;
  private final RpcMethod method;
  private final Map<Integer, String> pathSuffixByField = new TreeMap<>();
  private final byte[] constantFields;
  private final Message expectedReply;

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
  }

  private static MethodCall defineRead(String name, String request, String reply) {
    return new MethodCall(CallType.OTHER_READ, name, request, reply);
  }

  private static MethodCall defineChange(String name, String request, String reply) {
    return new MethodCall(CallType.OTHER_CHANGE, name, request, reply);
  }

  public String getName() {
    return method.getName();
  }

  public Operation newOperation(String path) {
    return new Invocation(path);
  }

  /** A repeated field must start with the expected elements. */
  private static boolean matchesValue(@Nullable Object actual, Object expected) {
    if (actual instanceof Message message && expected instanceof Message fields) {
      return fields.getAllFields().entrySet().stream()
          .allMatch(
              entry ->
                  (entry.getKey().isRepeated() || message.hasField(entry.getKey()))
                      && matchesValue(message.getField(entry.getKey()), entry.getValue()));
    }
    if (actual instanceof List<?> list && expected instanceof List<?> prefix) {
      return list.size() >= prefix.size()
          && IntStream.range(0, prefix.size())
              .allMatch(index -> matchesValue(list.get(index), requireNonNull(prefix.get(index))));
    }
    return expected.equals(actual);
  }

  private final class Invocation implements Operation {
    private final String path;

    Invocation(String path) {
      this.path = path;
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
      pathSuffixByField.forEach((field, suffix) -> writeStringField(request, field, path + suffix));
      request.writeBytes(constantFields);
    }

    @Override
    public long processReply(ProtoReader reply) {
      Message.Builder actual = expectedReply.newBuilderForType();
      try {
        actual.mergeFrom(
            reply.getArray(), reply.getPosition(), reply.getLimit() - reply.getPosition());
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

    @Override
    public String getPath() {
      return path;
    }
  }
}
