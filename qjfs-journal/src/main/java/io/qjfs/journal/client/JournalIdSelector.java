package io.qjfs.journal.client;

import io.qjfs.common.JournalId;
import io.qjfs.journal.JournalBinding;
import io.qjfs.journal.protocol.JournalIdentity;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * A client's journal ID. If the loaded checkpoint has none, the ID is tentative until the first
 * committed batch arrives, which proves that a majority has stored it.
 */
final class JournalIdSelector {
  private final JournalBinding binding;
  private JournalIdentity identity;
  private boolean isFinal;

  JournalIdSelector(JournalBinding binding, List<String> serverIds) {
    this.binding = binding;
    identity = new JournalIdentity(binding.journalId(), serverIds);
    isFinal = binding.journalId().hasNonce();
  }

  JournalIdentity getIdentity() {
    return identity;
  }

  boolean isFinal() {
    return isFinal;
  }

  boolean hasNonce() {
    return identity.journalId().hasNonce();
  }

  /** Adopts the ID on which the servers' {@code answers} agree. Returns whether the ID changed. */
  boolean adoptAgreedId(List<JournalId> answers, int serverCount) {
    Optional<JournalId> agreedId =
        JournalId.findAgreedId(answers, serverCount)
            .filter(id -> !isFinal && !id.equals(identity.journalId()))
            .filter(binding.journalId()::isCompatibleWith);
    agreedId.ifPresent(this::setJournalId);
    return agreedId.isPresent();
  }

  void assignNonce(RandomGenerator random) {
    setJournalId(binding.journalId().assignNonce(random));
  }

  /** Must precede the delivery of a committed batch. */
  void finalizeId() {
    if (!isFinal) {
      isFinal = true;
      binding.onFinalId().accept(identity.journalId());
    }
  }

  private void setJournalId(JournalId journalId) {
    identity = new JournalIdentity(journalId, identity.memberIds());
  }
}
