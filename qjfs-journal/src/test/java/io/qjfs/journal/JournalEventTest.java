package io.qjfs.journal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JournalEventTest {
  /** The names are keys in the status JSON, and release 0.3.0 rejects an unknown one. */
  @Test
  void hasOnlyTheEventsOfRelease030() {
    assertThat(JournalEvent.values()).hasSize(39);
  }
}
