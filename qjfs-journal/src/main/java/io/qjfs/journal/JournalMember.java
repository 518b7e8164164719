package io.qjfs.journal;

import java.util.List;

/** A journal server's configured cluster, its own ID and the IDs of all journal servers. */
public record JournalMember(String clusterId, String serverId, List<String> memberIds) {}
