package io.qjfs.simulation.cluster;

import static io.qjfs.simulation.environment.SimulationEnvironment.MICROSECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.journal.JournalCounters;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.protocol.MessageCodec;
import io.qjfs.simulation.environment.SimulatedDisk;
import io.qjfs.simulation.environment.SimulatedNetwork;
import io.qjfs.simulation.environment.SimulationEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Journal servers and namespace servers on one simulated network. */
public final class SimulatedCluster implements AutoCloseable {
  public static final String CLUSTER_ID = "simulation";

  private static final long POLL_NANOS = 50 * MILLISECOND;
  private static final long PROGRESS_TIMEOUT_NANOS = 60 * SECOND;

  private final SimulationEnvironment environment;
  private final SimulatedNetwork network;
  private final JournalOptions options;
  private final JournalCounters counters = new JournalCounters();
  private final List<JournalNode> journalNodes = new ArrayList<>();
  private final List<NamespaceNode> namespaceNodes = new ArrayList<>();
  private final List<ClusterObserver> observers = new ArrayList<>();
  private final boolean usesCodec;
  private final long maxDiskLatencyNanos;
  private final MemberLists memberLists;
  private boolean isListJournaled;
  private @Nullable Workload workload;
  private @Nullable CheckpointCopies checkpointCopies;

  /** Creates stopped, formatted nodes. */
  public SimulatedCluster(SimulationEnvironment environment, ClusterSettings settings) {
    this.environment = environment;
    network = new SimulatedNetwork(environment, settings.maxNetworkLatencyNanos());
    usesCodec = environment.drawBoolean(0.1);
    options = settings.options();
    maxDiskLatencyNanos = settings.maxDiskLatencyNanos();
    for (int index = 1; index <= settings.journalServerCount(); index++) {
      addJournalNode();
    }
    memberLists = new MemberLists(this, journalNodes.stream().map(Node::getId).toList());
    observers.add(memberLists);
    for (int index = 1; index <= settings.namespaceServerCount(); index++) {
      namespaceNodes.add(new NamespaceNode("ns" + index, this));
    }
  }

  private JournalNode addJournalNode() {
    long latencyNanos = environment.drawLogUniform(200 * MICROSECOND, maxDiskLatencyNanos);
    journalNodes.add(new JournalNode("jn" + (journalNodes.size() + 1), this, latencyNanos));
    return journalNodes.getLast();
  }

  /** Adds a stopped journal server with an empty disk, which no configuration names yet. */
  public JournalNode addSpareNode() {
    JournalNode node = addJournalNode();
    node.replaceDisk(new SimulatedDisk(environment));
    return node;
  }

  /** Raises the feature level, for the namespace servers that start from now on. */
  public void enableMemberChanges() {
    isListJournaled = true;
  }

  boolean isListJournaled() {
    return isListJournaled;
  }

  public MemberLists getMemberLists() {
    return memberLists;
  }

  /** Returns the members of the newest list. */
  public List<JournalNode> getMembers() {
    return memberLists.getNodes(memberLists.getLatest());
  }

  /** Starts every node under {@code newWorkload}. */
  public void startNodes(Workload newWorkload) {
    workload = newWorkload;
    getNodes().forEach(Node::start);
  }

  /**
   * Runs until {@code findUnmetCondition} returns null, and fails with its result after a minute.
   */
  public void runUntil(Supplier<@Nullable String> findUnmetCondition) {
    long deadlineNanos = environment.getTimeNanos() + PROGRESS_TIMEOUT_NANOS;
    for (String unmetCondition = findUnmetCondition.get();
        unmetCondition != null;
        unmetCondition = findUnmetCondition.get()) {
      if (environment.getTimeNanos() >= deadlineNanos) {
        throw new AssertionError("Progress: " + unmetCondition);
      }
      environment.runFor(POLL_NANOS);
    }
  }

  public void addObserver(ClusterObserver observer) {
    observers.add(observer);
  }

  /** Tells the invariants that later epochs need not exceed those of past rollbacks. */
  public void forgetIncarnations() {
    notifyObservers(ClusterObserver::onIncarnationsForgotten);
  }

  /** Removes the invariants and interceptors, whose records a format or restore invalidates. */
  public void clearObservers() {
    observers.clear();
  }

  void notifyObservers(Consumer<ClusterObserver> notification) {
    observers.forEach(notification);
  }

  /** Passes the message through its wire encoding in one run of ten; the others run faster. */
  Message transcodeMessage(Message message) {
    if (!usesCodec) {
      return message;
    }
    ByteBuf encoding = Unpooled.buffer();
    MessageCodec.encodeMessage(message, encoding);
    return MessageCodec.decodeMessage(encoding);
  }

  public SimulationEnvironment getEnvironment() {
    return environment;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public JournalOptions getOptions() {
    return options;
  }

  public JournalCounters getCounters() {
    return counters;
  }

  public Workload getWorkload() {
    return Objects.requireNonNull(workload);
  }

  void setCheckpointCopies(CheckpointCopies copies) {
    checkpointCopies = copies;
  }

  /** Returns nothing if the workload has no checkpoints. */
  public Optional<CheckpointCopies> findCheckpointCopies() {
    return Optional.ofNullable(checkpointCopies);
  }

  public int getMajority() {
    return memberLists.getLatest().getMajority();
  }

  public List<JournalNode> getJournalNodes() {
    return journalNodes;
  }

  public List<NamespaceNode> getNamespaceNodes() {
    return namespaceNodes;
  }

  /** Returns the journal servers followed by the namespace servers. */
  public List<Node> getNodes() {
    List<Node> nodes = new ArrayList<>(journalNodes);
    nodes.addAll(namespaceNodes);
    return nodes;
  }

  JournalNode getJournalNode(String id) {
    return journalNodes.stream().filter(node -> node.getId().equals(id)).findFirst().orElseThrow();
  }

  /** Kills every process, which releases its native memory. */
  @Override
  public void close() {
    getNodes().forEach(Node::kill);
  }
}
