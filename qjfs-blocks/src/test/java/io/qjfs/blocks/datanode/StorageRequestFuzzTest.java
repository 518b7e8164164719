package io.qjfs.blocks.datanode;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.protocol.FakeCall;
import io.qjfs.store.inode.BlockConstruction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.CommitBlockSynchronizationRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ErrorReportRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.RegisterDatanodeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReportBadBlocksRequestProto;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.FieldDescriptor;
import org.apache.hadoop.thirdparty.protobuf.Message;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.junit.jupiter.api.Test;

/**
 * An exception in a storage node's call terminates the server, so no request may cause one, at once
 * or later. The property {@code qjfs.fuzz.seeds} raises the number of seeds.
 */
class StorageRequestFuzzTest {
  private static final List<String> METHODS =
      List.of(
          "registerDatanode",
          "sendHeartbeat",
          "blockReport",
          "blockReceivedAndDeleted",
          "errorReport",
          "reportBadBlocks");
  private static final String RECOVERY_METHOD = "commitBlockSynchronization";
  private static final List<Long> BOUNDARY_NUMBERS =
      List.of(
          0L,
          1L,
          2L,
          -1L,
          1000L,
          1001L,
          1002L,
          (1L << 31) - 1,
          1L << 31,
          1L << 32,
          BlockIds.FIRST_ID - 1,
          BlockIds.FIRST_ID,
          2 * BlockIds.FIRST_ID - 1,
          2 * BlockIds.FIRST_ID,
          1L << 48,
          Long.MAX_VALUE,
          Long.MIN_VALUE);
  private static final List<String> BOUNDARY_STRINGS =
      List.of(
          "", ".", "a.rack-", "node-0", "node-9", "%s\n", "\u00e9".repeat(300), "a".repeat(2000));

  @Test
  void answersEveryRequestWithoutAnException() {
    sendRandomRequests(METHODS);
  }

  @Test
  void answersEveryRequestDuringBlockRecoveriesWithoutAnException() {
    List<String> methods = new ArrayList<>(METHODS);
    methods.add(RECOVERY_METHOD);
    sendRandomRequests(methods);
  }

  private static void sendRandomRequests(List<String> methods) {
    Set<String> succeededMethods = new HashSet<>();
    for (int seed = 0; seed < Integer.getInteger("qjfs.fuzz.seeds", 20); seed++) {
      long minChecksumReplicas = seed % 2 == 0 ? 0 : Long.MAX_VALUE;
      try (TestServer server =
          new TestServer(options -> options.setMinChecksumReplicas(minChecksumReplicas))) {
        new Scenario(server.finishEmptyLoad(), new Random(seed))
            .runSteps(methods, succeededMethods);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("Failed with seed=" + seed, e);
      }
    }
    assertThat(succeededMethods).containsExactlyInAnyOrderElementsOf(methods);
  }

  private static final class Scenario {
    private final TestServer server;
    private final Random random;
    private final List<TestNode> nodes = TestNode.createNodes(5, 2);
    private final Deque<Long> liveBlockIds = new ArrayDeque<>();
    private long nextBlockId = BlockIds.FIRST_ID;
    private long lastRecoveryId = 1001;

    /** The valid result of the last recovery command. */
    private final CommitBlockSynchronizationRequestProto.Builder recoveryResult =
        CommitBlockSynchronizationRequestProto.newBuilder();

    private boolean isActive;

    Scenario(TestServer server, Random random) {
      this.server = server;
      this.random = random;
    }

    void runSteps(List<String> methods, Set<String> succeededMethods) {
      server.joinNodes(nodes);
      for (int step = 0; step < 3000; step++) {
        changeServerState(step);
        String method = chooseElement(methods);
        if (method.equals(RECOVERY_METHOD)) {
          advanceRecoveries();
        }
        FakeCall call = server.sendCall(method, generateRequest(method, chooseElement(nodes)));
        assertThat(call.isAnswered()).as("step=%d, method=%s", step, method).isTrue();
        if (call.error == null) {
          succeededMethods.add(method);
        }
      }
    }

    private void changeServerState(int step) {
      switch (random.nextInt(40)) {
        case 0 -> {
          server.manager.becomeStandby();
          isActive = false;
        }
        case 1, 2 -> {
          server.becomeActive(step + 1);
          isActive = true;
        }
        case 3, 4 -> server.advanceSeconds(random.nextInt(50) == 0 ? 700 : 2);
        case 5, 6 -> addBlock();
        case 7 -> {
          server.manager.getStatistics();
          server.manager.getNodeReports(random.nextBoolean());
        }
        case 8 ->
            server.manager.reportBadReplica(
                chooseBlockId(), chooseElement(BOUNDARY_NUMBERS), chooseElement(nodes).key);
        default -> {}
      }
    }

    private void addBlock() {
      long blockId = nextBlockId++;
      server.addOpenBlock(blockId, nodes.subList(0, random.nextInt(1, nodes.size())));
      if (random.nextInt(4) > 0) {
        server.completeBlock(blockId, random.nextInt(1, nodes.size()));
      }
      liveBlockIds.add(blockId);
      if (liveBlockIds.size() > 4) {
        server.listener.onBlockRemoved(liveBlockIds.remove(), 1001);
      }
    }

    private void advanceRecoveries() {
      if (!isActive) {
        return;
      }
      if (random.nextInt(5) == 0) {
        List<TestNode> holders = nodes.subList(0, random.nextInt(1, nodes.size()));
        long[] keys = holders.stream().mapToLong(node -> node.key).toArray();
        var recovery =
            new BlockConstruction(BlockConstruction.State.UNDER_RECOVERY, ++lastRecoveryId, keys);
        server.addOpenBlock(nextBlockId, holders);
        server.listener.onBlockChanged(nextBlockId, 1001, 0, keys.length, recovery);
        liveBlockIds.add(nextBlockId++);
      }
      server.manager.findRecoveries().collectDecisions(StoredAddresses.NONE, StoredProcesses.NONE);
      FakeCall call = server.sendCall("sendHeartbeat", chooseElement(nodes).buildHeartbeat(false));
      if (call.error != null) {
        return;
      }
      for (var command : call.parseReply(HeartbeatResponseProto.parser()).getCmdsList()) {
        for (var block : command.getRecoveryCmd().getBlocksList()) {
          recoveryResult.setBlock(block.getBlock().getB()).setNewGenStamp(block.getNewGenStamp());
        }
      }
    }

    private byte[] generateRequest(String method, TestNode node) {
      Message request = (Message) buildRequest(method, node);
      while (random.nextBoolean()) {
        request = mutateField(request);
      }
      byte[] bytes = request.toByteArray();
      if (bytes.length > 0 && random.nextInt(3) == 0) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      return bytes;
    }

    private MessageLite buildRequest(String method, TestNode node) {
      if (node.replicas.size() > 10) {
        node.replicas.clear();
      }
      StoredReplica replica =
          node.storeReplica(
              new StoredReplica(
                  chooseBlockId(),
                  chooseNumber(1001),
                  chooseNumber(TestNode.BLOCK_LENGTH),
                  random.nextInt(4) > 0 ? ReplicaState.FINALIZED : ReplicaState.UNFINALIZED));
      return switch (method) {
        case "registerDatanode" -> node.buildRegistration();
        case "sendHeartbeat" -> node.buildHeartbeat(random.nextBoolean());
        case "blockReport" -> node.buildFullReport(chooseNumber(server.requestLease(node)));
        case "blockReceivedAndDeleted" ->
            node.buildIncrementalReport(
                List.of(random.nextInt(4) > 0 ? replica : replica.withState(ReplicaState.DELETED)));
        case "errorReport" ->
            ErrorReportRequestProto.newBuilder()
                .setRegistartion(
                    ((RegisterDatanodeRequestProto) node.buildRegistration()).getRegistration())
                .setErrorCode(random.nextInt(4))
                .setMsg("message")
                .build();
        case RECOVERY_METHOD ->
            recoveryResult
                .setNewLength(chooseNumber(TestNode.BLOCK_LENGTH))
                .setCloseFile(random.nextBoolean())
                .setDeleteBlock(random.nextInt(4) == 0)
                .buildPartial();
        default ->
            ReportBadBlocksRequestProto.newBuilder()
                .addBlocks(server.locateBlock(chooseBlockId()))
                .build();
      };
    }

    /** Clears, repeats or replaces one field at any depth. */
    private Message mutateField(Message message) {
      FieldDescriptor field = chooseElement(message.getDescriptorForType().getFields());
      Message.Builder builder = message.toBuilder();
      if (random.nextInt(8) == 0) {
        builder.clearField(field);
      } else if (!field.isRepeated()) {
        builder.setField(field, mutateValue(field, message.getField(field)));
      } else if (message.getRepeatedFieldCount(field) > 0) {
        Object value = mutateValue(field, message.getRepeatedField(field, 0));
        if (random.nextBoolean()) {
          builder.addRepeatedField(field, value);
        } else {
          builder.setRepeatedField(field, 0, value);
        }
      }
      return builder.buildPartial();
    }

    private Object mutateValue(FieldDescriptor field, Object value) {
      return switch (field.getJavaType()) {
        case MESSAGE -> mutateField((Message) value);
        case INT -> chooseElement(BOUNDARY_NUMBERS).intValue();
        case LONG -> chooseElement(BOUNDARY_NUMBERS);
        case STRING -> chooseElement(BOUNDARY_STRINGS);
        case BOOLEAN -> random.nextBoolean();
        case ENUM -> chooseElement(field.getEnumType().getValues());
        case FLOAT, DOUBLE, BYTE_STRING -> value;
      };
    }

    /** Returns the ID of a removed, live or future block, or a boundary value. */
    private long chooseBlockId() {
      return chooseNumber(nextBlockId + random.nextInt(-6, 2));
    }

    private long chooseNumber(long validNumber) {
      return random.nextInt(4) > 0 ? validNumber : chooseElement(BOUNDARY_NUMBERS);
    }

    private <T> T chooseElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }
}
