package io.qjfs.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.qjfs.common.FeatureLevel;
import io.qjfs.server.pipeline.PipelineFixture;
import io.qjfs.server.report.FeatureLevelReport;
import io.qjfs.store.inode.NamespaceView;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FeatureLevelControlTest {
  private static final int LATEST = FeatureLevel.LATEST.getNumber();

  @AutoClose private final PipelineFixture server = new PipelineFixture();
  @AutoClose private final PipelineFixture standby = new PipelineFixture();
  private final FeatureLevelControl control =
      new FeatureLevelControl(getView(server), server.pipeline);

  @Test
  void levelRisesOnEveryServerOnceAllCanReadIt() {
    server.becomeActive(1);
    reportReadableLevel(0);
    assertThat(server.appendedBatches).isEmpty();

    reportReadableLevel(LATEST);
    server.commitAppendedBatches();
    standby.replayBatches(server);

    assertThat(getView(standby).getFeatureLevel()).isEqualTo(FeatureLevel.LATEST);
    assertThat(standby.state.getCommittedVersion()).isEqualTo(server.state.getCommittedVersion());
    control.refreshLevel(getView(server));
    control.raiseIfReadable(() -> fail("The latest level needs no report"));
  }

  @Test
  void successorRepeatsARaiseThatWasNotCommitted() {
    server.becomeActive(1);
    reportReadableLevel(LATEST);
    server.pipeline.onStepDown(1, 1, 1);
    server.runTasks();
    assertThat(getView(server).getFeatureLevel()).isEqualTo(FeatureLevel.BASE);
    control.raiseIfReadable(() -> fail("A standby needs no report"));

    server.becomeActive(2);
    reportReadableLevel(LATEST);

    assertThat(getView(server).getFeatureLevel()).isEqualTo(FeatureLevel.LATEST);
  }

  @Test
  void delayedChangeDoesNotLowerTheLevel() {
    server.becomeActive(1);
    reportReadableLevel(LATEST);

    server.pipeline.submitBackgroundChanges(
        List.of(new FeatureLevelControl.RaiseChange(FeatureLevel.BASE)));
    server.runTimers();
    server.commitAppendedBatches();

    assertThat(getView(server).getFeatureLevel()).isEqualTo(FeatureLevel.LATEST);
  }

  private void reportReadableLevel(int readableLevel) {
    control.raiseIfReadable(() -> new FeatureLevelReport(0, readableLevel, LATEST, List.of()));
    server.runTimers();
  }

  private static NamespaceView getView(PipelineFixture fixture) {
    return fixture.state.getStore().getLatestView();
  }
}
