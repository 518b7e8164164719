package io.qjfs.journal.protocol;

import io.netty.buffer.ByteBuf;
import io.qjfs.common.JournalId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What both ends of a journal connection must agree on.
 *
 * @param memberIds the IDs of all journal servers, sorted; empty if a journaled {@link Membership}
 *     replaces them, and in release 0.2.0
 */
public record JournalIdentity(JournalId journalId, List<String> memberIds) {
  /** The identity in state files and connections of format version 1. */
  public static final JournalIdentity LEGACY = new JournalIdentity(JournalId.LEGACY, List.of());

  public JournalIdentity {
    memberIds = memberIds.stream().sorted().toList();
  }

  /** Returns what an end that knows {@code membership} compares. */
  public JournalIdentity omitMembersIfJournaled(Membership membership) {
    return membership.isJournaled() ? new JournalIdentity(journalId, List.of()) : this;
  }

  /** Returns whether both identities have the same majorities. */
  public boolean hasSameMembers(JournalIdentity other) {
    return memberIds.isEmpty() || other.memberIds.isEmpty() || memberIds.equals(other.memberIds);
  }

  /** Returns why the server with this identity refuses {@code client}, or null if it does not. */
  public @Nullable String describeConflict(
      String serverId, String clientId, JournalIdentity client) {
    if (!journalId.isCompatibleWith(client.journalId)) {
      return "%s refuses %s, because their data is from different formats or restores: %s has journal ID %s, %s has %s"
          .formatted(serverId, clientId, serverId, journalId, clientId, client.journalId);
    }
    if (!hasSameMembers(client)) {
      return "%s refuses %s, because the set of journal servers cannot change before feature level 1: %s has %s, %s is configured with %s"
          .formatted(serverId, clientId, serverId, memberIds, clientId, client.memberIds);
    }
    return null;
  }

  /** Writes the journal ID's three fields, the member count and the member IDs. */
  public void encode(ByteBuf output) {
    output.writeLong(journalId.nonce()).writeLong(journalId.originTxid());
    output.writeLong(journalId.originDigest()).writeShort(memberIds.size());
    memberIds.forEach(memberId -> MessageCodec.writeString(output, memberId));
  }

  /** Reads what {@link #encode} wrote. */
  public static JournalIdentity decode(ByteBuf input) {
    var journalId = new JournalId(input.readLong(), input.readLong(), input.readLong());
    List<String> memberIds = new ArrayList<>();
    for (int remaining = input.readUnsignedShort(); remaining > 0; remaining--) {
      memberIds.add(MessageCodec.readString(input));
    }
    return new JournalIdentity(journalId, memberIds);
  }
}
