package io.qjfs.blocks.format;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.StripeLayout;
import io.qjfs.store.inode.BlockConstruction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reusable decoded form of one block and its replicas. Not thread-safe.
 *
 * <p>Replicas are stored as reported, and their validity is derived on demand. The result is
 * therefore the same whether a report or its edit arrives first.
 *
 * <p>Methods that change replicas also adjust the nodes' counters, so they are allowed only between
 * {@code BlockIndex.lockBlock} and {@code BlockIndex.storeAndUnlock}.
 *
 * <p>The record of a block group lists the replicas of all its internal blocks. It can be narrowed
 * to one of them, and is then that of an ordinary block with the replication 1, to which the rules
 * for reports, copies, deletions and recovery commands apply unchanged.
 */
public final class BlockRecord {
  /** The number of replicas of one block that a row holds. */
  public static final int INLINE_REPLICA_COUNT = 3;

  public static final GenerationStamps INITIAL_STAMPS = GenerationStamps.forIncarnation(0);

  private static final int WHOLE_BLOCK = -1;

  public long blockId;
  public long generationStamp;

  /** Unspecified while a client writes the block. */
  public long length;

  /** Of a group, the number of its internal blocks. 0 for one that a short group does not need. */
  public int replication;

  /** Null unless this is a group or an internal block. */
  public @Nullable StripeLayout layout;

  /** Null if the block is complete. */
  public BlockConstruction.@Nullable State constructionState;

  public long recoveryId;

  /** Interprets the stamps of replicas that are newer than the block. */
  public GenerationStamps stamps = INITIAL_STAMPS;

  /** The blocks whose newer replicas are accepted with any stamp. */
  public Set<Long> forcedBlockIds = Set.of();

  /** The stored form, and the lock that {@code BlockIndex} holds for this record. */
  public final Row row = new Row();

  private Replica[] replicas = new Replica[INLINE_REPLICA_COUNT];
  private int replicaCount;
  private @Nullable BlockRecord scratchRecord;

  // While an internal block is selected, these fields hold the group.
  private int selectedIndex = WHOLE_BLOCK;
  private Replica[] groupReplicas = new Replica[1];
  private int groupReplicaCount;
  private long groupLength;

  /** Returns a second record for the owner of this one. */
  public BlockRecord getScratchRecord() {
    if (scratchRecord == null) {
      scratchRecord = new BlockRecord();
    }
    return scratchRecord;
  }

  public boolean isGroup() {
    return layout != null && selectedIndex == WHOLE_BLOCK;
  }

  public boolean isInternalBlock() {
    return selectedIndex != WHOLE_BLOCK;
  }

  /** Requires a group or an internal block. */
  public StripeLayout getLayout() {
    return Objects.requireNonNull(layout);
  }

  /** Sets a replication or the code of a layout. Follows the length and the state. */
  public void setRedundancy(int replicationOrCode) {
    boolean isStriped = StripeLayout.isStriped(replicationOrCode);
    layout = isStriped ? StripeLayout.fromCode(replicationOrCode) : null;
    replication = isStriped ? Integer.bitCount(getIndexMask()) : replicationOrCode;
  }

  /** Returns one bit for each internal block that this group needs or may still get. */
  public int getIndexMask() {
    return isComplete() || constructionState == BlockConstruction.State.UNDER_TRUNCATION
        ? GroupIndexes.getMask(getLayout(), length)
        : (1 << getLayout().getTotalUnits()) - 1;
  }

  /** Narrows the record of a group, or of another of its internal blocks, to one index. */
  public void selectInternalBlock(int index) {
    selectWholeBlock();
    replication = GroupIndexes.contains(getIndexMask(), index) ? 1 : 0;
    groupLength = length;
    length = getLayout().getInternalBlockLength(length, index);
    blockId = InternalIds.composeInternalId(blockId, index);
    selectedIndex = index;
    swapReplicaLists();
    Arrays.fill(replicas, null);
    replicaCount = 0;
    for (int i = 0; i < groupReplicaCount; i++) {
      if (groupReplicas[i].index == index) {
        addEntry(groupReplicas[i]);
      }
    }
  }

  /** Reverts {@link #selectInternalBlock}, and keeps the changes of the replicas. */
  public void selectWholeBlock() {
    if (selectedIndex == WHOLE_BLOCK) {
      return;
    }
    int index = selectedIndex;
    List<Replica> selected = getReplicas();
    swapReplicaLists();
    moveReplicasToEnd(replica -> replica.index == index && !selected.contains(replica));
    for (Replica replica : selected) {
      if (!getReplicas().contains(replica)) {
        addEntry(replica);
      }
    }
    selectedIndex = WHOLE_BLOCK;
    blockId = InternalIds.getRowId(blockId);
    length = groupLength;
    replication = Integer.bitCount(getIndexMask());
  }

  private void swapReplicaLists() {
    Replica[] otherReplicas = groupReplicas;
    int otherCount = groupReplicaCount;
    groupReplicas = replicas;
    groupReplicaCount = replicaCount;
    replicas = otherReplicas;
    replicaCount = otherCount;
  }

  /** Selects the group or the internal block that {@code id} names. */
  public void selectBlock(long id) {
    if (InternalIds.isInternalId(id)) {
      selectInternalBlock(InternalIds.getInternalIndex(id));
    } else {
      selectWholeBlock();
    }
  }

  /** Runs {@code query} while this record is the whole group or block. */
  public <T> T queryWholeBlock(Supplier<T> query) {
    long selectedId = blockId;
    selectWholeBlock();
    T result = query.get();
    selectBlock(selectedId);
    return result;
  }

  /**
   * Returns one bit for each needed internal block of the group with a replica that matches. That
   * block is selected while {@code filter} runs.
   */
  public int matchIndexes(Predicate<Replica> filter) {
    long selectedId = blockId;
    int mask = 0;
    for (int index = 0; index < getLayout().getTotalUnits(); index++) {
      selectInternalBlock(index);
      mask |= replication > 0 && countReplicas(filter) > 0 ? 1 << index : 0;
    }
    selectBlock(selectedId);
    return mask;
  }

  /** Counts the matching replicas; of a group, at most one for each needed internal block. */
  public int countUnits(Predicate<Replica> filter) {
    return isGroup() ? Integer.bitCount(matchIndexes(filter)) : countReplicas(filter);
  }

  /** Returns the result of {@link #countUnits} from which all bytes can be read. */
  public int getMinUnitCount() {
    return isGroup() ? Math.max(0, replication - getLayout().parityUnits()) : 1;
  }

  /** Returns the ID by which the node of {@code replica} knows it. */
  public long getReplicaId(Replica replica) {
    return isGroup() ? InternalIds.composeInternalId(blockId, replica.index) : blockId;
  }

  /** Returns the length of a valid replica with {@code index}. */
  public long getReplicaLength(int index) {
    return isGroup() ? getLayout().getInternalBlockLength(length, index) : length;
  }

  public boolean isComplete() {
    return constructionState == null;
  }

  public boolean isUnderRecovery() {
    return !isComplete() && constructionState != BlockConstruction.State.UNDER_CONSTRUCTION;
  }

  public int getReplicaCount() {
    return replicaCount;
  }

  public Replica getReplica(int index) {
    return replicas[index];
  }

  /** Returns a view that is valid until the record changes. */
  public List<Replica> getReplicas() {
    return Arrays.asList(replicas).subList(0, replicaCount);
  }

  /** Returns the nodes of the replicas that match {@code filter}. */
  public List<StorageNode> selectNodes(Predicate<Replica> filter) {
    List<StorageNode> nodes = new ArrayList<>(replicaCount);
    for (int i = 0; i < replicaCount; i++) {
      if (filter.test(replicas[i])) {
        nodes.add(replicas[i].node);
      }
    }
    return nodes;
  }

  public List<Replica> selectReplicas(Predicate<Replica> filter) {
    return getReplicas().stream().filter(filter).toList();
  }

  public int countReplicas(Predicate<Replica> filter) {
    int count = 0;
    for (int i = 0; i < replicaCount; i++) {
      count += filter.test(replicas[i]) ? 1 : 0;
    }
    return count;
  }

  /**
   * Returns the nodes, live or not, that may hold the block. Corrupt replicas are the last resort.
   */
  public List<StorageNode> selectPossibleHolders() {
    List<StorageNode> nodes = selectNodes(this::isValid);
    return nodes.isEmpty()
        ? selectNodes(replica -> replica.generationStamp >= generationStamp)
        : nodes;
  }

  public ReplicaClass classifyReplica(Replica replica) {
    return ReplicaClass.classifyReplica(this, replica);
  }

  /** Returns the nodes of the present replicas whose class matches {@code filter}. */
  public List<StorageNode> selectHolders(Predicate<ReplicaClass> filter) {
    return selectNodes(replica -> replica.isPresent() && filter.test(classifyReplica(replica)));
  }

  /** Returns the readable holders or, without any, the nodes that have the bytes and more. */
  public List<StorageNode> selectCopySources() {
    List<StorageNode> nodes = selectNodes(this::isReadable);
    return nodes.isEmpty() ? selectHolders(ReplicaClass.EXTENDED::equals) : nodes;
  }

  /** Like {@link #selectCopySources}, but includes replicas that an append has left open. */
  public List<StorageNode> selectTruncationTargets() {
    List<StorageNode> nodes =
        hasLostAppend() ? selectHolders(ReplicaClass::isRepairable) : selectCopySources();
    return nodes.isEmpty() ? selectNodes(this::isLeftOpen) : nodes;
  }

  /** Returns whether a replica is {@link ReplicaClass#UNFINALIZED}, and its entry is current. */
  public boolean isLeftOpen(Replica replica) {
    // The node may have finalized the replica after it created its last full report.
    return classifyReplica(replica) == ReplicaClass.UNFINALIZED
        && replica.isPresent()
        && (replica.state == ReplicaState.AWAITING_RECOVERY
            || replica.node.getReports().hasSentLaterChanges());
  }

  /** Returns whether a complete block has no readable replica until a truncation repairs it. */
  public boolean hasLostAppend() {
    return layout == null
        && stamps.predatesRollback(blockId, generationStamp)
        && countReplicas(this::isReadable) == 0
        && !selectHolders(ReplicaClass::isRepairable).isEmpty();
  }

  /** Returns any of the node's replicas if this is a group. */
  public @Nullable Replica findReplica(StorageNode node) {
    for (int i = 0; i < replicaCount; i++) {
      if (replicas[i].node.getIndex() == node.getIndex()) {
        return replicas[i];
      }
    }
    return null;
  }

  public @Nullable Replica findReplica(StorageNode node, int index) {
    for (int i = 0; i < replicaCount; i++) {
      if (replicas[i].node.getIndex() == node.getIndex() && replicas[i].index == index) {
        return replicas[i];
      }
    }
    return null;
  }

  public boolean isValid(Replica replica) {
    return classifyReplica(replica).isValid();
  }

  /** Returns whether clients are directed to the replica. */
  public boolean isReadable(Replica replica) {
    // A full report may predate the creation of a replica that is under construction.
    return isValid(replica) && (isComplete() ? replica.isPresent() : replica.node.isLive());
  }

  /** Returns whether the replica is listed first. */
  public boolean isPreferred(Replica replica) {
    return replica.node.hasTimelyHeartbeats() && (replica.node.isInService() || !isComplete());
  }

  /** Returns whether a complete block has too few, too many or invalid replicas. */
  public boolean needsRepair() {
    if (!isComplete()) {
      return false;
    }
    for (int i = 0; i < replicaCount; i++) {
      if (!isReadable(replicas[i])) {
        return true;
      }
    }
    return replicaCount != replication || (isGroup() && !hasDistinctIndexes());
  }

  /** Returns whether each replica of a group has its own needed index. */
  boolean hasDistinctIndexes() {
    int mask = 0;
    for (int i = 0; i < replicaCount; i++) {
      mask |= 1 << replicas[i].index;
    }
    return Integer.bitCount(mask & getIndexMask()) == replicaCount;
  }

  /** Starts decoding a complete block without replicas. Changes no counter. */
  public void resetBlock(long blockId) {
    this.blockId = blockId;
    generationStamp = INITIAL_GENERATION_STAMP;
    length = 0;
    replication = 0;
    layout = null;
    if (selectedIndex != WHOLE_BLOCK) {
      selectedIndex = WHOLE_BLOCK;
      swapReplicaLists();
    }
    constructionState = null;
    recoveryId = 0;
    replicaCount = 0;
  }

  /** Appends a decoded entry. Changes no counter. */
  Replica appendReplica(StorageNode node, int reportParity, int index) {
    ensureCapacity();
    Replica replica = replicas[replicaCount];
    if (replica == null) {
      replica = new Replica(node);
      replicas[replicaCount] = replica;
    }
    replicaCount++;
    replica.node = node;
    replica.reportParity = reportParity;
    replica.index = index;
    return replica;
  }

  private void addEntry(Replica replica) {
    ensureCapacity();
    replicas[replicaCount++] = replica;
  }

  private void ensureCapacity() {
    if (replicaCount == replicas.length) {
      replicas = Arrays.copyOf(replicas, 2 * replicaCount);
    }
  }

  /** Returns the node's entry, new or existing, with the node's current parity. Not for a group. */
  public Replica putReplica(StorageNode node) {
    return putReplica(node, Math.max(0, selectedIndex));
  }

  public Replica putReplica(StorageNode node, int index) {
    int reportParity = node.getReportParity();
    Replica replica = findReplica(node, index);
    if (replica == null) {
      node.addReplicas(reportParity, 1);
      replica = appendReplica(node, reportParity, index);
      replica.setContent(ReplicaState.UNFINALIZED, 0, 0);
    } else if (replica.reportParity != reportParity) {
      node.addReplicas(reportParity, 1);
      node.addReplicas(replica.reportParity, -1);
      replica.reportParity = reportParity;
    }
    return replica;
  }

  public void removeReplicas(Predicate<Replica> filter) {
    int previousCount = replicaCount;
    moveReplicasToEnd(filter);
    for (int i = replicaCount; i < previousCount; i++) {
      replicas[i].node.addReplicas(replicas[i].reportParity, -1);
    }
  }

  /** Keeps the matching entries of a snapshot, with the parity 0. Changes no counter. */
  public void retainCopiedReplicas(Predicate<Replica> filter) {
    moveReplicasToEnd(filter.negate());
    for (int i = 0; i < replicaCount; i++) {
      replicas[i].reportParity = 0;
    }
  }

  /** Moves the matching entries beyond {@code replicaCount}. */
  private void moveReplicasToEnd(Predicate<Replica> filter) {
    int keptCount = 0;
    for (int i = 0; i < replicaCount; i++) {
      Replica replica = replicas[i];
      if (filter.test(replica)) {
        continue;
      }
      if (keptCount != i) {
        replicas[i] = replicas[keptCount];
        replicas[keptCount] = replica;
      }
      keptCount++;
    }
    replicaCount = keptCount;
  }

  /**
   * Drops replicas that a full report omitted or whose node is dead. A block under construction
   * keeps them, because its recovery must ask every node that may hold data.
   */
  public void purgeReplicas() {
    if (isComplete()) {
      removeReplicas(replica -> replica.isOmitted() || replica.node.isDead());
      return;
    }
    for (int i = 0; i < replicaCount; i++) {
      Replica replica = replicas[i];
      if (replica.node.isOmittedParity(replica.reportParity)) {
        long stamp = Math.min(replica.generationStamp, generationStamp);
        putReplica(replica.node, replica.index).setContent(ReplicaState.EXPECTED, stamp, 0);
      }
    }
  }

  /** Returns the ID of the node's process if it provably has run since the block was opened. */
  public @Nullable UUID findOpeningProcessId(StorageNode node, StoredProcesses storedProcesses) {
    UUID processId = node.getReports().findProcessId();
    return processId != null
            && storedProcesses.predatesOpening(
                node.getKey(), processId, InternalIds.getRowId(blockId), generationStamp)
        ? processId
        : null;
  }
}
