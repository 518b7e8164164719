package io.qjfs.server.admin;

import io.qjfs.common.FeatureLevel;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.server.pipeline.RequestPipeline;
import io.qjfs.server.report.FeatureLevelReport;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.NamespaceView;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Raises the {@link FeatureLevel} once every server can read a higher one. */
public final class FeatureLevelControl {
  private static final Logger LOG = LoggerFactory.getLogger(FeatureLevelControl.class);

  /** Never lowers the level, which may have risen since the servers were asked. */
  record RaiseChange(FeatureLevel level) implements Change {
    @Override
    public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
      if (!context.getView().getFeatureLevel().includes(level)) {
        edit.setFeatureLevel(level);
      }
      return Outcomes.EMPTY;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("feature level");
    }
  }

  private final RequestPipeline pipeline;
  private volatile FeatureLevel level;

  public FeatureLevelControl(NamespaceView loadedView, RequestPipeline pipeline) {
    this.pipeline = pipeline;
    level = loadedView.getFeatureLevel();
  }

  /** Returns the level of the last {@link #refreshLevel}. */
  public FeatureLevel getLevel() {
    return level;
  }

  public void refreshLevel(NamespaceView committedView) {
    FeatureLevel committedLevel = committedView.getFeatureLevel();
    if (committedLevel != level) {
      LOG.info("The feature level has risen: featureLevel={}", committedLevel.getNumber());
      level = committedLevel;
    }
  }

  /** Only an active below the latest level calls {@code reportSource}, which may block. */
  public void raiseIfReadable(Supplier<FeatureLevelReport> reportSource) {
    if (level == FeatureLevel.LATEST || !pipeline.isActive()) {
      return;
    }
    // The report includes this server, so this release knows the level.
    FeatureLevel readableLevel = FeatureLevel.fromNumber(reportSource.get().readableLevel());
    if (!level.includes(readableLevel)) {
      pipeline.submitBackgroundChanges(List.of(new RaiseChange(readableLevel)));
    }
  }
}
