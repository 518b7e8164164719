package io.qjfs.namespace.lease;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.blocks.recovery.RecoveryDecision;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.common.FeatureLevel;
import io.qjfs.namespace.FakeBlockService;
import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.Descriptor;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.FieldDescriptor;
import org.apache.hadoop.thirdparty.protobuf.DynamicMessage;
import org.apache.hadoop.thirdparty.protobuf.Message;

/** Fills any request message with values that are mostly plausible for the current namespace. */
public final class RequestGenerator {
  private static final List<String> UNUSUAL_NAMES =
      List.of(
          "",
          ".",
          "..",
          "a:b",
          ".snapshot",
          ".reserved",
          "é",
          "\0",
          "n".repeat(255),
          "n".repeat(256),
          "d/".repeat(990) + "d",
          "n".repeat(70_000));
  private static final List<Long> EXTREME_NUMBERS =
      List.of(
          0L,
          1L,
          -1L,
          -2L,
          512L,
          513L,
          65_536L,
          1L << 31,
          1L << 40,
          Long.MAX_VALUE,
          Long.MIN_VALUE);

  private final Random random;
  private final List<String> siblingPaths = new ArrayList<>(List.of("/"));
  private final List<String> closedFilePaths = new ArrayList<>();
  private final Inode openFile = new Inode();
  private NamespaceView view;

  public RequestGenerator(Random random) {
    this.random = random;
  }

  public <T> T chooseValue(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  public byte[] generateRequest(String method, NamespaceView currentView) {
    view = currentView;
    List<Long> openIds = new ArrayList<>();
    view.forEachOpenFile(new Inode(), file -> openIds.add(file.getId()));
    if (!openIds.isEmpty()) {
      view.readOpenFile(chooseValue(openIds.stream().sorted().toList()), openFile);
      String prefix = (view.getPath(openFile.getParent()) + "/").replace("//", "/");
      siblingPaths.clear();
      closedFilePaths.clear();
      view.list(
          openFile.getParent(),
          new byte[0],
          new Inode(),
          sibling -> {
            String path = prefix + new String(sibling.getName(), UTF_8);
            if (!sibling.isOpen() && sibling.getBlockCount() > 0) {
              closedFilePaths.add(path);
            }
            return siblingPaths.add(path);
          });
    }
    return generateMessage(NamespaceFixture.getDescriptor(method).getInputType()).toByteArray();
  }

  /** Replaces about one field in eight of {@code message}, and of its nested messages. */
  public Message mutateFields(Message message) {
    Message.Builder result = message.toBuilder();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (value instanceof Message || random.nextInt(8) == 0) {
                result.setField(field, mutateValue(field, value));
              }
            });
    return result.build();
  }

  private Object mutateValue(FieldDescriptor field, Object value) {
    return switch (value) {
      case List<?> values ->
          Collections.nCopies(random.nextInt(4), mutateValue(field, values.getFirst()));
      case Message nested -> mutateFields(nested);
      case Long number ->
          random.nextBoolean() ? number + random.nextInt(-2, 3) : chooseValue(EXTREME_NUMBERS);
      default -> generateValue(field);
    };
  }

  /** Truncates or extends the message, or overwrites some of its bytes. */
  public byte[] corruptRequest(byte[] request) {
    byte[] result =
        Arrays.copyOf(
            request, random.nextBoolean() ? request.length : random.nextInt(request.length + 8));
    for (int count = random.nextInt(4); count > 0 && result.length > 0; count--) {
      result[random.nextInt(result.length)] = (byte) random.nextInt();
    }
    return result;
  }

  private DynamicMessage generateMessage(Descriptor type) {
    var message = DynamicMessage.newBuilder(type);
    for (FieldDescriptor field : type.getFields()) {
      boolean isRefused = field.getName().matches("ecPolicyName|storagePolicy|storageType|cookie");
      if (field.isRepeated()) {
        for (int count = random.nextInt(4); count > 0; count--) {
          message.addRepeatedField(field, generateValue(field));
        }
      } else if (field.isRequired()
          || random.nextInt(20)
              < (isRefused && !field.getContainingType().getName().contains("Erasure") ? 1 : 15)) {
        message.setField(field, generateValue(field));
      }
    }
    return message.build();
  }

  private Object generateValue(FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case BOOLEAN -> random.nextInt(4) > 0;
      case INT -> (int) generateNumber(field.getName());
      case LONG -> generateNumber(field.getName());
      case STRING -> generateString(field.getName());
      case BYTE_STRING ->
          ByteString.copyFromUtf8(random.nextInt(10) == 0 ? "v".repeat(16_000) : generateName());
      case ENUM ->
          random.nextBoolean()
              ? field.getEnumType().getValues().getFirst()
              : chooseValue(field.getEnumType().getValues());
      case MESSAGE -> generateMessage(field.getMessageType());
      case FLOAT, DOUBLE -> throw new IllegalArgumentException(field.getFullName());
    };
  }

  /** Returns a decision for the file of the last request. */
  public RecoveryDecision generateDecision() {
    return new RecoveryDecision(
        InternalIds.getRowId(generateNumber("blockId")),
        Math.max(1, LeaseRecovery.getRecoveryId(openFile)),
        chooseValue(List.of(RecoveryDecision.Action.values())),
        random.nextInt(130),
        new long[random.nextInt(2)]);
  }

  private long generateNumber(String field) {
    if (random.nextInt(25) == 0) {
      return chooseValue(EXTREME_NUMBERS);
    }
    int lastIndex = openFile.getBlockCount() - 1;
    return switch (field) {
      case "fileId" -> openFile.getId();
      case "blockId" -> lastIndex < 0 ? 0 : getWireId(openFile.getBlockId(lastIndex));
      case "numBytes" ->
          openFile.getAttributes().isStriped() && random.nextBoolean()
              ? openFile.getAttributes().getBlockCapacity()
              : generateLength();
      case "generationStamp" ->
          lastIndex < 0 || random.nextInt(4) == 0
              ? view.getLastGenerationStamp()
              : openFile.getBlockGenerationStamp(lastIndex);
      case "perm" -> random.nextInt(3) == 0 ? random.nextInt(02000) : 0777;
      case "replication" -> 1 + random.nextInt(3);
      case "blockSize" ->
          view.getFeatureLevel() == FeatureLevel.BASE ? NamespaceFixture.BLOCK_SIZE : 1024;
      case "namespaceQuota", "storagespaceQuota" ->
          random.nextBoolean() ? -1 : random.nextInt(3000);
      default -> generateLength();
    };
  }

  private long generateLength() {
    return Math.min(NamespaceFixture.BLOCK_SIZE, random.nextInt(130));
  }

  private long getWireId(long blockId) {
    return openFile.getAttributes().isStriped()
        ? InternalIds.composeInternalId(blockId, 0)
        : blockId;
  }

  private String generateString(String field) {
    return switch (field) {
      case "ecPolicyName", "policies" ->
          chooseValue(List.of("", "replication", "RS-2-1-1k", "RS-2-1-1k", "RS-6-3-1024k"));
      case "trg", "srcs" ->
          closedFilePaths.isEmpty() || random.nextInt(10) == 0
              ? generatePath()
              : chooseValue(closedFilePaths);
      case "src", "dst", "path", "filename" -> generatePath();
      case "snapshotRoot" -> random.nextInt(4) == 0 ? generatePath() : "/" + generateName();
      case "snapshotName", "snapshotOldName", "snapshotNewName", "fromSnapshot", "toSnapshot" ->
          generateName();
      case "clientName", "client", "holder" -> random.nextInt(8) == 0 ? "second" : "first";
      case "poolId" -> random.nextInt(30) == 0 ? "other" : FakeBlockService.POOL_ID;
      default ->
          random.nextInt(20) == 0
              ? generateName()
              : chooseValue(List.of("", "alice", "bob", "staff"));
    };
  }

  private String generatePath() {
    if (view != null && view.hasUsedSnapshots() && random.nextInt(8) == 0) {
      return "/"
          + generateName()
          + "/.snapshot/"
          + generateName()
          + (random.nextBoolean() ? "" : generatePath());
    }
    if (random.nextInt(3) == 0) {
      return chooseValue(siblingPaths);
    }
    return IntStream.range(0, 1 + random.nextInt(3))
        .mapToObj(_ -> "/" + generateName())
        .collect(Collectors.joining());
  }

  private String generateName() {
    return chooseValue(random.nextInt(30) == 0 ? UNUSUAL_NAMES : List.of("a", "b", "c", "d"));
  }
}
