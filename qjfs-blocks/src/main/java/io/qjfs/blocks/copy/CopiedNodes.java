package io.qjfs.blocks.copy;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.RecordFormat;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.health.FailedAppends;
import io.qjfs.blocks.health.FailedAppends.OpenReplica;
import io.qjfs.blocks.health.OmittedNodes;
import io.qjfs.blocks.node.NodeLocation;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.NodeUsage;
import io.qjfs.blocks.node.ReportedProcess;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.protocol.auth.AuthenticationMethod;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;

/**
 * The storage nodes of an {@link IndexExport}. Only a <em>current</em> node, whose replicas the
 * source knows, is copied with its registration, its process and its locations. It need not
 * register again, so it keeps the incremental reports that it has queued for the receiver. Every
 * other node registers and reports as after a cold start. Immutable.
 */
final class CopiedNodes {
  private final List<StorageNode> nodes;
  private final List<NodeUsage> usages;
  private final int liveCount;
  private final Map<StorageNode, ReportedProcess> processes = new HashMap<>();
  private final boolean[] isCurrentByIndex = new boolean[StorageNode.MAX_INDEX + 1];

  /** The nodes that are not current, but whose reports the receiver must expect. */
  private final BitSet omittedIndexes = new BitSet();

  CopiedNodes(List<StorageNode> nodes, OmittedNodes omittedNodes, long timeMillis) {
    this.nodes = List.copyOf(nodes);
    // First, so that the receiver finds a disk that fails later missing from the next heartbeat.
    usages = this.nodes.stream().map(StorageNode::getUsage).toList();
    liveCount = (int) this.nodes.stream().filter(StorageNode::isLive).count();
    for (StorageNode node : this.nodes) {
      ReportedProcess process = node.getReports().findReportedProcess();
      if (process != null
          && node.isResponsive()
          && node.getReports().isTracked()
          && !node.getHeartbeats().isOverdue(timeMillis)
          && node.hasSingleParity()) {
        isCurrentByIndex[node.getIndex()] = true;
        processes.put(node, process);
      } else if (node.isResponsive() || omittedNodes.containsNode(node)) {
        omittedIndexes.set(node.getIndex());
      }
    }
  }

  /** Selects the nodes of {@code registrations}, to filter rows with. */
  CopiedNodes(List<StorageNode> nodes, List<Registration> registrations) {
    this.nodes = List.copyOf(nodes);
    usages = List.of();
    liveCount = registrations.size();
    registrations.forEach(registration -> isCurrentByIndex[registration.node().getIndex()] = true);
  }

  /** Returns the number of live nodes that are not current. */
  int getOmittedCount() {
    return Math.max(0, liveCount - processes.size());
  }

  boolean isCurrent(StorageNode node) {
    return isCurrentByIndex[node.getIndex()];
  }

  boolean hasAllOf(List<StorageNode> currentNodes) {
    return nodes.size() == currentNodes.size();
  }

  /** Returns false if a node index has been given to another node. */
  boolean isPrefixOf(List<StorageNode> currentNodes) {
    return nodes.equals(currentNodes.subList(0, nodes.size()));
  }

  /** Returns the word of a complete row with the replicas of current nodes, all with parity 0. */
  long filterWord(long word) {
    boolean[] isCurrent = isCurrentByIndex;
    return isCurrent[RowFormat.getNodeIndex(RowFormat.getCode(word, 0))]
            && isCurrent[RowFormat.getNodeIndex(RowFormat.getCode(word, 1))]
            && isCurrent[RowFormat.getNodeIndex(RowFormat.getCode(word, 2))]
        ? RowFormat.clearParities(word)
        : removeCodes(word);
  }

  /** Like {@link #filterWord}, for the copy of a plain or compact record. */
  void filterRecord(Row row) {
    int offset = RecordFormat.getCodesOffset(row.word);
    if (row.isCompactGroup()) {
      // Every index has its own position, so no code moves.
      for (int position = row.countPositions() - 1; position >= 0; position--) {
        RecordFormat.setChar(
            row.recordBytes,
            offset + position * Character.BYTES,
            filterCode(row.getCode(position)));
      }
      return;
    }
    int keptCount = 0;
    for (int position = 0, code; (code = RecordFormat.getCode(row, position)) != 0; position++) {
      RecordFormat.setChar(row.recordBytes, offset + position * Character.BYTES, 0);
      if (isCurrentByIndex[RowFormat.getNodeIndex(code)]) {
        RecordFormat.setChar(
            row.recordBytes,
            offset + keptCount++ * Character.BYTES,
            (int) RowFormat.clearParities(code));
      }
    }
  }

  /** Like {@link #filterWord}, for one code. Returns 0 if its replica is omitted. */
  int filterCode(int code) {
    return isCurrentByIndex[RowFormat.getNodeIndex(code)] ? (int) RowFormat.clearParities(code) : 0;
  }

  private long removeCodes(long word) {
    long codes = 0;
    for (int position = BlockRecord.INLINE_REPLICA_COUNT - 1; position >= 0; position--) {
      int code = RowFormat.getCode(word, position);
      if (isCurrentByIndex[RowFormat.getNodeIndex(code)]) {
        codes = (codes << RowFormat.CODE_BITS) | code;
      }
    }
    return (word & ~RowFormat.CODES_MASK) | RowFormat.clearParities(codes);
  }

  /**
   * Like {@link #filterWord}, for a snapshot of a block. An incomplete block keeps every holder,
   * for its recovery. Corrupt replicas are left to the journal, because a report does not clear
   * that state.
   */
  void filterReplicas(BlockRecord block) {
    block.retainCopiedReplicas(
        replica ->
            block.isComplete()
                ? isCurrentByIndex[replica.node.getIndex()] && replica.state != ReplicaState.CORRUPT
                : replica.node.getIndex() <= nodes.size());
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeInt(nodes.size());
    for (StorageNode node : nodes) {
      output.writeLong(node.getKey());
      output.writeBoolean(isCurrentByIndex[node.getIndex()]);
      if (isCurrentByIndex[node.getIndex()]) {
        NodeLocation location = node.getLocation();
        writeBytes(output, location.address().getAddress());
        output.writeUTF(Objects.requireNonNullElse(location.principal(), ""));
        writeBytes(output, location.info().getId().toByteArray());
        writeBytes(output, usages.get(node.getIndex() - 1).encodedStorages().toByteArray());
        Objects.requireNonNull(processes.get(node)).writeTo(output);
      } else {
        output.writeBoolean(omittedIndexes.get(node.getIndex()));
      }
    }
  }

  /** Writes the open replicas of current nodes, whose index entries look finalized. */
  void writeOpenReplicas(DataOutputStream output, FailedAppends failedAppends) throws IOException {
    List<OpenReplica> replicas =
        failedAppends.getReplicas().stream()
            .filter(replica -> processes.containsKey(replica.node()))
            .toList();
    output.writeInt(replicas.size());
    for (OpenReplica replica : replicas) {
      output.writeInt(replica.node().getIndex());
      output.writeLong(replica.blockId());
      output.writeLong(replica.generationStamp());
      output.writeLong(replica.length());
    }
  }

  static void readOpenReplicas(
      DataInputStream input, NodeRegistry registry, FailedAppends failedAppends)
      throws IOException {
    for (int count = input.readInt(); count > 0; count--) {
      StorageNode node = registry.getNodes().get(input.readInt() - 1);
      failedAppends.addReplica(
          new OpenReplica(node, input.readLong(), input.readLong(), input.readLong()));
    }
  }

  /** The registration of a current node. */
  record Registration(
      StorageNode node,
      DatanodeIDProto id,
      Caller caller,
      NodeUsage usage,
      ReportedProcess process) {}

  /** Adds the nodes to an empty registry, unregistered and with the indexes of the source. */
  static List<Registration> readFrom(
      DataInputStream input, NodeRegistry registry, Consumer<StorageNode> omissionListener)
      throws IOException, RemoteError {
    List<Registration> registrations = new ArrayList<>();
    for (int nodeIndex = 1, nodeCount = input.readInt(); nodeIndex <= nodeCount; nodeIndex++) {
      StorageNode node = registry.addNode(input.readLong(), StorageNode.MAX_INDEX);
      if (node == null || node.getIndex() != nodeIndex) {
        throw new IOException("Cannot add the copied storage node: nodeIndex=" + nodeIndex);
      }
      if (input.readBoolean()) {
        InetAddress address = InetAddress.getByAddress(readBytes(input));
        String principal = input.readUTF();
        var method =
            principal.isEmpty() ? AuthenticationMethod.SIMPLE : AuthenticationMethod.KERBEROS;
        registrations.add(
            new Registration(
                node,
                DatanodeIDProto.parseFrom(readBytes(input)),
                new Caller(principal, Set.of(), address, method, null),
                NodeUsage.fromHeartbeat(
                    HeartbeatRequestProto.parser().parsePartialFrom(readBytes(input)), nodeCount),
                ReportedProcess.readFrom(input)));
      } else if (input.readBoolean()) {
        omissionListener.accept(node);
      }
    }
    return registrations;
  }

  private static void writeBytes(DataOutputStream output, byte[] bytes) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  private static byte[] readBytes(DataInputStream input) throws IOException {
    return input.readNBytes(input.readInt());
  }
}
