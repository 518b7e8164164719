package io.qjfs.server.report;

import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.status.NamespaceServerStatus;
import java.util.Locale;
import java.util.Set;

/** The one-word states that the readiness endpoint and the command line print. */
public final class ServerStates {
  /** A journal server that is configured and running, but not in the member list. */
  public static final String NO_MEMBER = "no-member";

  private ServerStates() {}

  public static String getStateName(NamespaceServerStatus.State state) {
    return state.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public static String getStateName(JournalProcessStatus status) {
    if (status.diskError() != null) {
      return "disk-error";
    }
    if (JournalProgress.NO_MEMBER.equals(status.obstacle())) {
      return NO_MEMBER;
    }
    return isVoter(status) ? "up" : "recovering";
  }

  public static boolean isVoter(JournalProcessStatus status) {
    return canVote(status) && status.obstacle() == null;
  }

  /** Unlike {@link #isVoter}, this includes a server that does not keep up with an active. */
  static boolean canVote(JournalProcessStatus status) {
    return status.diskError() == null && status.journal() != null && status.journal().voter();
  }

  public static boolean isReady(String stateName) {
    return Set.of("active", "standby", "up").contains(stateName);
  }
}
