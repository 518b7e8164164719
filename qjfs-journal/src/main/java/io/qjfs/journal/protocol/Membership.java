package io.qjfs.journal.protocol;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.netty.buffer.ByteBuf;
import io.qjfs.common.Majority;
import java.util.List;

/**
 * The journal servers whose majorities decide. Until a writer has issued a list, they are the
 * configured servers.
 *
 * @param memberIds sorted
 */
public record Membership(MembershipVersion version, List<String> memberIds) {
  /** What a server stores until a writer sends it a list. */
  public static final Membership NONE = createConfigured(List.of());

  public Membership {
    memberIds = memberIds.stream().sorted().toList();
  }

  public static Membership createConfigured(List<String> serverIds) {
    return new Membership(MembershipVersion.NONE, serverIds);
  }

  @JsonIgnore
  public boolean isJournaled() {
    return version.isNewerThan(MembershipVersion.NONE);
  }

  @JsonIgnore
  public int getMajority() {
    return Majority.computeSize(memberIds.size());
  }

  public boolean containsServer(String serverId) {
    return memberIds.contains(serverId);
  }

  public boolean isNewerThan(Membership other) {
    return version.isNewerThan(other.version);
  }

  public Membership selectNewer(Membership other) {
    return other.isNewerThan(this) ? other : this;
  }

  /** Returns the list with which the writer of {@code epoch} replaces this one. */
  public Membership createSuccessor(long epoch, List<String> newMemberIds) {
    long sequence = epoch == version.epoch() ? version.sequence() + 1 : 0;
    return new Membership(new MembershipVersion(epoch, sequence), newMemberIds);
  }

  void encode(ByteBuf output) {
    output.writeLong(version.epoch()).writeLong(version.sequence()).writeShort(memberIds.size());
    memberIds.forEach(memberId -> MessageCodec.writeString(output, memberId));
  }

  static Membership decode(ByteBuf input) {
    var membership =
        new Membership(
            new MembershipVersion(input.readLong(), input.readLong()),
            MessageCodec.readList(input, MessageCodec::readString));
    if (!membership.isJournaled() || membership.memberIds.isEmpty()) {
      throw new JournalFormatException("Invalid " + membership);
    }
    return membership;
  }
}
