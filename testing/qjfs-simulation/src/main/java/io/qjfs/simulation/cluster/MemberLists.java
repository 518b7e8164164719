package io.qjfs.simulation.cluster;

import io.qjfs.journal.protocol.Membership;
import io.qjfs.journal.protocol.MembershipVersion;
import io.qjfs.journal.protocol.Message;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The member lists that writers have sent, and the limit of lost disks that follows from them. */
public final class MemberLists implements ClusterObserver {
  private final SimulatedCluster cluster;
  private final Membership initial;
  private final Map<Long, Membership> listsByEpoch = new HashMap<>();
  private final Map<List<String>, Membership> newestByMembers = new LinkedHashMap<>();
  private Membership latest;
  private MembershipVersion committedVersion = MembershipVersion.NONE;

  MemberLists(SimulatedCluster cluster, List<String> initialIds) {
    this.cluster = cluster;
    initial = Membership.createConfigured(initialIds);
    latest = initial;
    newestByMembers.put(initial.memberIds(), initial);
  }

  @Override
  public void onMessage(JournalConnection connection, Message message) {
    if (message instanceof Message.OpenStream open) {
      recordList(open.epoch(), open.supersessions().membership());
    } else if (message instanceof Message.StoreAdmissions store) {
      recordList(store.epoch(), store.supersessions().membership());
    }
  }

  private void recordList(long epoch, Membership list) {
    if (!list.isJournaled()) {
      return;
    }
    Membership previous = listsByEpoch.put(epoch, list);
    newestByMembers.merge(list.memberIds(), list, Membership::selectNewer);
    latest = latest.selectNewer(list);
    if (previous != null && !previous.memberIds().equals(list.memberIds())) {
      cluster.getEnvironment().countPath("members.size_" + list.memberIds().size());
      cluster.findCheckpointCopies().ifPresent(copies -> copies.checkNewMembers(list, epoch));
    }
  }

  public Membership getInitial() {
    return initial;
  }

  public Membership getLatest() {
    return latest;
  }

  /** Returns the list by which the writer of {@code epoch} counts now. */
  public Membership getWriterList(long epoch) {
    return listsByEpoch.getOrDefault(epoch, initial);
  }

  /** Returns the newest version of each set of members. A namespace server may know any of them. */
  public Collection<Membership> getIssued() {
    return newestByMembers.values();
  }

  /** Records that the writer of {@code epoch} has reported its list as committed. */
  public void recordCommit(long epoch) {
    MembershipVersion version = getWriterList(epoch).version();
    committedVersion = version.isNewerThan(committedVersion) ? version : committedVersion;
  }

  /**
   * Returns whether at most f members of each list have lost data if {@code victim} does. Any
   * number of the members of a superseded list may have an empty disk.
   */
  public boolean permitsDataLoss(JournalNode victim, boolean becomesEmpty) {
    Predicate<JournalNode> isLost =
        node -> node.equals(victim) || node.hasLostData() || node.isExcluded();
    Predicate<JournalNode> isUndetected =
        node -> isLost.test(node) && !(node.equals(victim) ? becomesEmpty : node.reportsDataLost());
    return getIssued().stream()
        .filter(list -> list.containsServer(victim.getId()))
        .allMatch(
            list ->
                isMinority(list, isLost)
                    || (committedVersion.isNewerThan(list.version())
                        && countMembers(list, isUndetected) == 0));
  }

  /** Returns whether the members that do not match {@code condition} are a majority. */
  public boolean isMinority(Membership list, Predicate<JournalNode> condition) {
    return countMembers(list, condition.negate()) >= list.getMajority();
  }

  public long countMembers(Membership list, Predicate<JournalNode> condition) {
    return getNodes(list).stream().filter(condition).count();
  }

  public List<JournalNode> getNodes(Membership list) {
    return cluster.getJournalNodes().stream()
        .filter(node -> list.containsServer(node.getId()))
        .toList();
  }
}
