package io.qjfs.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.ReplicaModel.Node;
import io.qjfs.blocks.ReplicaModel.Scenario;
import io.qjfs.blocks.node.NodeRoster;
import io.qjfs.blocks.node.NodeRoster.KnownNode;
import io.qjfs.blocks.node.NodeRoster.Rule;
import io.qjfs.blocks.policy.ReplicaExclusion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs three block managers through random failovers, replay lag, restarts, and delayed or lost
 * reports and commands. Nodes follow the rules of the Apache DataNode and never lose data by
 * themselves: commands outlast restarts of their sender, and an accepted deletion takes effect at
 * any later time. Set {@code -Dqjfs.seedCount} and {@code -Dqjfs.firstSeed} for other runs.
 */
class ReplicaSafetyTest {
  private record Result(int liveDeletionCount, long traceHash) {}

  @ParameterizedTest
  @CsvSource({Long.MAX_VALUE + ", 1", "0, 1", "0, 2", "0, 3"})
  void neverDeletesRequiredReplicaAndConverges(long minChecksumReplicas, int minReplication) {
    long liveDeletionCount =
        getSeeds()
            .mapToLong(
                seed -> runScenario(seed, minChecksumReplicas, minReplication).liveDeletionCount())
            .sum();
    assertThat(liveDeletionCount).isGreaterThan(10 * getSeeds().count());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void keepsTwoZonesAlthoughServersAreConfiguredDifferently(int minReplication) {
    long liveDeletionCount = getSeeds().mapToLong(seed -> runWithZones(seed, minReplication)).sum();
    assertThat(liveDeletionCount).isGreaterThan(10 * getSeeds().count());
  }

  private static int runWithZones(int seed, int minReplication) {
    List<TestNode> nodes = TestNode.createZonedNodes(minReplication + 3, 1 + seed % 3, 2);
    try (Scenario scenario = new Scenario(seed, 0, minReplication, nodes, true)) {
      scenario.runFaults(20_000);
      // The record of a repeated deletion lasts for 1,200 heartbeats.
      scenario.runWithoutFaults(1200, false);
      scenario.checkConvergence();
      scenario.checkSpreadIsRestored();
      return scenario.liveDeletionCount;
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("Failed with seed=" + seed + ": " + e.getMessage(), e);
    }
  }

  @Test
  void neverOffersCorruptReplicaAndReplacesIt() {
    getSeeds()
        .forEach(
            seed -> {
              try (Scenario scenario = new Scenario(seed, 0, 2)) {
                scenario.corruptReplicas();
                scenario.runFaults(8000);
                scenario.checkConvergence();
              } catch (AssertionError e) {
                throw new AssertionError("Failed with seed=" + seed + ": " + e.getMessage(), e);
              }
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void operatorMayStopEveryDrainedNode(int minReplication) {
    int stopCount = getSeeds().map(seed -> runWithOperator(seed, minReplication)).sum();
    assertThat(stopCount).isGreaterThan(2 * (int) getSeeds().count());
  }

  private static int runWithOperator(int seed, int minReplication) {
    try (Scenario scenario = new Scenario(seed, 0, minReplication)) {
      var operator = new Operator(scenario);
      for (int round = 0; round < 600; round++) {
        scenario.runFaults(50);
        operator.stopDrainedNodes();
        if (scenario.random.nextInt(40) == 0) {
          operator.changeRandomRule();
        }
      }
      operator.checkDecommissioningEnds();
      return operator.stopCount;
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("Failed with seed=" + seed + ": " + e.getMessage(), e);
    }
  }

  /**
   * Short runs in which each seed has its own features and rates, so that a few steps reach what
   * the fixed rates rarely combine. They check only safety.
   */
  @Test
  void neverDeletesRequiredReplicaAtRandomRates() {
    long liveDeletionCount = getSeeds().mapToLong(ReplicaSafetyTest::runAtRandomRates).sum();
    assertThat(liveDeletionCount).isGreaterThan(getSeeds().count() / 10);
  }

  private static int runAtRandomRates(int seed) {
    var rates = new SplittableRandom(seed);
    boolean hasZones = rates.nextBoolean();
    int minReplication = rates.nextInt(hasZones ? 2 : 1, 4);
    List<TestNode> nodes =
        hasZones
            ? TestNode.createZonedNodes(minReplication + 3, rates.nextInt(1, 4), 2)
            : TestNode.createNodes(minReplication + 3, rates.nextInt(1, 4));
    double ruleRate = rates.nextBoolean() ? 0 : rates.nextDouble(0.3);
    // With an operator, the active journals its own topology, so all servers get the same one.
    try (var scenario = new Scenario(seed, 0, minReplication, nodes, hasZones && ruleRate == 0)) {
      if (hasZones && ruleRate > 0) {
        scenario.journalTopology(nodes);
        scenario.applyEdits(scenario.active, 1);
      }
      var operator = new Operator(scenario);
      double changeRate = rates.nextDouble(2);
      double faultRate = rates.nextDouble() * rates.nextDouble(12);
      double failoverRate = rates.nextBoolean() ? 0 : rates.nextDouble(0.3);
      double calmRate = rates.nextBoolean() ? 0 : rates.nextDouble(0.5);
      scenario.runWithoutFaults(2, false);
      for (int round = 0; round < 40; round++) {
        repeatAtRate(rates, round == 0 ? 16 : changeRate, scenario::changeNamespace);
        repeatAtRate(
            rates,
            faultRate,
            () -> scenario.injectFault(scenario.chooseElement(scenario.sessions)));
        repeatAtRate(
            rates,
            failoverRate,
            () -> scenario.promoteServer(scenario.chooseElement(scenario.servers)));
        repeatAtRate(rates, ruleRate, operator::changeRandomRule);
        if (rates.nextDouble() < calmRate
            && scenario.nodes.stream().noneMatch(node -> node.isStopped)) {
          scenario.runWithoutFaults(1, rates.nextBoolean());
        } else {
          scenario.runFaults(50);
          scenario.active.process.advanceSeconds(1);
        }
        if (ruleRate > 0) {
          operator.stopDrainedNodes();
        }
      }
      return scenario.liveDeletionCount;
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("Failed with seed=" + seed + ": " + e.getMessage(), e);
    }
  }

  private static void repeatAtRate(SplittableRandom random, double meanCount, Runnable action) {
    for (int count = (int) (meanCount + random.nextDouble()); count > 0; count--) {
      action.run();
    }
  }

  /** Stops a node as soon as its rule is completed, and erases it if it is decommissioned. */
  static final class Operator {
    final Scenario scenario;
    NodeRoster roster;
    int stopCount;

    Operator(Scenario scenario) {
      this.scenario = scenario;
      roster = scenario.active.process.registry.getRoster();
    }

    void changeRandomRule() {
      List<Node> excluded = scenario.nodes.stream().filter(node -> node.rule != null).toList();
      if (excluded.size() > scenario.random.nextInt(2)) {
        setRule(scenario.chooseElement(excluded), null);
      } else {
        long endMillis = scenario.random.nextBoolean() ? NodeRoster.NO_END : Long.MAX_VALUE;
        setRule(scenario.chooseElement(scenario.nodes), new Rule(roster.version() + 1, endMillis));
      }
    }

    void setRule(Node node, Rule rule) {
      node.rule = rule;
      Map<String, Rule> rules = new HashMap<>(roster.rules());
      DatanodeIDProto id =
          ((HeartbeatRequestProto) node.storage.buildHeartbeat(false))
              .getRegistration()
              .getDatanodeID();
      rules.compute(NodeRoster.formatAddress(id.getHostName(), id.getXferPort()), (_, _) -> rule);
      commitRoster(rules, roster.knownNodes());
    }

    void commitRoster(Map<String, Rule> rules, Map<Long, KnownNode> knownNodes) {
      var next = new NodeRoster(roster.version() + 1, rules, knownNodes);
      roster = next;
      scenario.committedEdits.add(server -> server.manager.getNodeAdministration().setRoster(next));
      scenario.applyEdits(scenario.active, scenario.committedEdits.size());
    }

    void stopDrainedNodes() {
      var update = scenario.active.process.manager.getNodeAdministration().collectUpdate(100);
      if (update.isEmpty()) {
        return;
      }
      Map<Long, KnownNode> knownNodes = new HashMap<>(roster.knownNodes());
      knownNodes.putAll(update.storedNodes());
      update.removedKeys().forEach(knownNodes::remove);
      commitRoster(roster.rules(), knownNodes);
      for (Node node : scenario.nodes) {
        KnownNode known = update.storedNodes().get(node.storage.key);
        if (known != null && node.rule != null && known.completedRuleId() == node.rule.id()) {
          stopCount += node.isStopped ? 0 : 1;
          node.isStopped = true;
          if (!node.rule.isMaintenance()) {
            scenario.eraseNode(node);
          }
          scenario.replicationByBlock.keySet().forEach(scenario::checkReplicasRemain);
        }
      }
    }

    void checkDecommissioningEnds() {
      for (Node node : scenario.nodes) {
        setRule(node, null);
        scenario.restartNode(node);
      }
      Node node = scenario.chooseElement(scenario.nodes);
      setRule(node, new Rule(roster.version() + 1, NodeRoster.NO_END));
      for (int second = 0; second < 6000 && !node.isStopped; second++) {
        scenario.runWithoutFaults(1, false);
        stopDrainedNodes();
      }
      boolean lacksTarget =
          scenario.replicationByBlock.keySet().stream().anyMatch(this::lacksTarget);
      assertThat(node.isStopped || lacksTarget).as("the node is decommissioned").isTrue();
    }

    /**
     * Returns whether every other node may still delete its replica, so that no copy would count.
     */
    boolean lacksTarget(long blockId) {
      return scenario.journal.records.stream()
              .filter(
                  record ->
                      record.blockId() == blockId
                          && record.reason() == ReplicaExclusion.Reason.DELETION)
              .count()
          == scenario.nodes.size() - 1;
    }
  }

  static IntStream getSeeds() {
    int firstSeed = Integer.getInteger("qjfs.firstSeed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("qjfs.seedCount", 150))
        .parallel();
  }

  @Test
  void seedDeterminesEveryReply() {
    for (int seed = 0; seed < 10; seed++) {
      assertThat(runScenario(seed, 0, 1)).as("seed=%d", seed).isEqualTo(runScenario(seed, 0, 1));
    }
  }

  private static Result runScenario(int seed, long minChecksumReplicas, int minReplication) {
    try (Scenario scenario = new Scenario(seed, minChecksumReplicas, minReplication)) {
      scenario.runFaults(20_000);
      scenario.checkReplicationWhileDisksAreStalled();
      scenario.checkConvergence();
      return new Result(
          scenario.liveDeletionCount,
          scenario.sessions.stream().mapToLong(session -> session.traceHash).sum());
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("Failed with seed=" + seed + ": " + e.getMessage(), e);
    }
  }
}
