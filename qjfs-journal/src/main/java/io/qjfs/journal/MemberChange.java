package io.qjfs.journal;

import java.util.List;
import java.util.stream.Stream;

/** The addition or removal of one journal server. Repeating it has no effect. */
public record MemberChange(String serverId, boolean isAddition) {
  /** Returns the sorted members after this change. */
  public List<String> applyTo(List<String> memberIds) {
    return Stream.concat(
            memberIds.stream().filter(id -> !id.equals(serverId)),
            isAddition ? Stream.of(serverId) : Stream.empty())
        .sorted()
        .toList();
  }
}
