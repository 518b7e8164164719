package io.qjfs.server.admin;

import io.qjfs.blocks.BlockManager;
import io.qjfs.common.admin.AdminException;
import io.qjfs.journal.runtime.JournalClientRuntime;
import io.qjfs.namespace.storage.HdfsImport;
import io.qjfs.server.pipeline.RequestPipeline;
import io.qjfs.server.status.AdminApi;
import io.qjfs.store.inode.NamespaceView;
import java.time.Duration;
import java.util.List;

/** Applies the state of an import from HDFS to the block manager and the journal. */
public final class ImportControl {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_POLL_COUNT = 600;

  private final RequestPipeline pipeline;
  private final BlockManager blocks;
  private volatile boolean isPending;

  public ImportControl(NamespaceView loadedView, RequestPipeline pipeline, BlockManager blocks) {
    this.pipeline = pipeline;
    this.blocks = blocks;
    refreshRetention(loadedView);
  }

  /** Must precede the start of the pipeline. */
  public void start(JournalClientRuntime journal) {
    if (isPending()) {
      // An earlier import of the same image may have left replicas with the IDs of incarnation 0.
      journal.getExecutor().execute(() -> journal.getClient().endIncarnation(0));
    }
  }

  public void refreshRetention(NamespaceView committedView) {
    HdfsImport state = HdfsImport.readFrom(committedView);
    blocks.setImport(state.lastBlockId(), state.isPending());
    isPending = state.isPending();
  }

  /** Returns once the finalization is committed. */
  public AdminApi.FinalizeReply finalizeImport() throws AdminException, InterruptedException {
    if (!isPending()) {
      return new AdminApi.FinalizeReply(false);
    }
    pipeline.submitBackgroundChanges(List.of(new HdfsImport.Finalization()));
    for (int pollCount = 0; isPending(); pollCount++) {
      if (pollCount == MAX_POLL_COUNT) {
        throw new AdminException(
            AdminException.UNAVAILABLE, "The finalization is not committed; repeat the command");
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return new AdminApi.FinalizeReply(true);
  }

  public boolean isPending() {
    return isPending;
  }
}
