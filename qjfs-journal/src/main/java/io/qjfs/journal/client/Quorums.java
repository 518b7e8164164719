package io.qjfs.journal.client;

import io.qjfs.journal.JournalServerStatus;
import java.util.Arrays;
import java.util.List;

/** The sets of journal servers that may decide. A majority is one of all configured servers. */
record Quorums(int serverCount) {
  int getMajority() {
    return serverCount / 2 + 1;
  }

  boolean hasVoterMajority(List<JournalServerStatus> members) {
    int voterCount = 0;
    for (JournalServerStatus member : members) {
      voterCount += member.voter() ? 1 : 0;
    }
    return voterCount >= getMajority();
  }

  /**
   * A claim quorum is a majority of voters, or all servers if at most a minority has lost data. No
   * smaller set with recovering servers suffices: the absent server may hold the only copy.
   */
  boolean isClaimQuorum(List<JournalServerStatus> members) {
    return hasVoterMajority(members)
        || (members.size() == serverCount && !hasLostMajority(members));
  }

  boolean hasLostMajority(List<JournalServerStatus> members) {
    return members.stream().filter(JournalServerStatus::dataLost).count() >= getMajority();
  }

  /**
   * Returns the highest value that a majority has reached; sorts {@code values}, one per server.
   */
  long findMajorityValue(long[] values) {
    Arrays.sort(values);
    return values[serverCount - getMajority()];
  }
}
