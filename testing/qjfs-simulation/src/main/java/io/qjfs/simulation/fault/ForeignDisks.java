package io.qjfs.simulation.fault;

import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.EpochHistory;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.protocol.Supersessions;
import io.qjfs.journal.storage.LogFiles;
import io.qjfs.journal.storage.PersistentState;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.cluster.Node;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.environment.SimulatedDisk;
import io.qjfs.simulation.environment.SimulationEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Creates the disk that a journal server had before its cluster was formatted or restored. */
final class ForeignDisks {
  private ForeignDisks() {}

  static SimulatedDisk createDisk(SimulatedCluster cluster) {
    SimulationEnvironment environment = cluster.getEnvironment();
    SimulatedDisk disk = new SimulatedDisk(environment);
    var identity =
        new JournalIdentity(
            NamespaceNode.FORMATTED_ID.assignNonce(environment.getRandom()),
            cluster.getJournalNodes().stream().map(Node::getId).toList());
    long epoch = environment.drawLogUniform(1, 100);
    Batch batch =
        Batch.encode(epoch, 1, (int) environment.drawLogUniform(1, 1_000), ByteBuffer.allocate(8));
    try (LogFiles files = new LogFiles(disk, SimulatedCluster.CLUSTER_ID)) {
      EpochHistory history = files.recoverLog().state().history().withBatch(batch);
      files.startSegment(1, false);
      files.appendBatch(batch);
      files.syncBatches();
      var state =
          new PersistentState(
              identity, epoch, false, 0, batch.getLastTxid(), history, Supersessions.NONE);
      files.writeState(state);
      files.writeState(state);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return disk;
  }
}
