package io.qjfs.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.journal.protocol.JournalServerStatus.Standby;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailoverControlTest {
  @Test
  void prefersTheMostCaughtUpStandbyUnlessOneIsNamed() {
    List<Standby> standbys = List.of(new Standby("ns2", 10, false), new Standby("ns3", 20, false));

    assertThat(FailoverControl.listCandidates(standbys, null)).containsExactly("ns3", "ns2");
    assertThat(FailoverControl.listCandidates(standbys, "ns2")).containsExactly("ns2");
  }
}
