package io.qjfs.server.service;

import io.qjfs.common.FeatureLevel;
import io.qjfs.common.admin.AdminException;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ConfigException;
import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.MemberChange;
import io.qjfs.journal.StoredCheckpoint;
import io.qjfs.server.checkpoint.CheckpointReplicator;
import io.qjfs.server.status.AdminApi;
import java.util.List;

/** Changes the journal's members, and keeps the configuration consistent with them. */
public final class MemberControl {
  static final FeatureLevel REQUIRED_LEVEL = FeatureLevel.NODE_ADMINISTRATION;

  private MemberControl() {}

  /** Takes the next step of {@code change}. The caller repeats the request. */
  public static AdminApi.MemberReply advanceChange(
      NamespaceService service, CheckpointReplicator replicator, MemberChange change)
      throws AdminException {
    if (!isEnabled(service)) {
      throw new AdminException(
          AdminException.CONFLICT, REQUIRED_LEVEL.describeRequirement("A change of the members"));
    }
    if (!service.isActive()) {
      throw new AdminException(AdminException.UNAVAILABLE, "The server is not active");
    }
    JournalStatus journal = service.callJournal(JournalClient::getStatus);
    if (change.applyTo(journal.getMembership().memberIds()).isEmpty()) {
      throw new AdminException(AdminException.CONFLICT, change.serverId() + " is the only member");
    }
    StoredCheckpoint checkpoint = replicator.collectCopies(journal, change);
    return service.callJournal(
        client ->
            new AdminApi.MemberReply(
                client.changeMembers(change, checkpoint),
                client.getStatus().getMembership().memberIds()));
  }

  private static boolean isEnabled(NamespaceService service) {
    return service.getFeatureLevelControl().getLevel().includes(REQUIRED_LEVEL);
  }

  /** Throws if a reload from {@code current} to {@code next} would cut the server off a member. */
  public static void checkReload(
      NamespaceService service, ClusterConfig current, ClusterConfig next) {
    List<String> nextIds = next.getJournalServerIds();
    for (String id : current.getJournalServerIds()) {
      if (!nextIds.contains(id) && service.getJournalStatus().containsServer(id)) {
        throw new ConfigException(
            "journal-servers lacks the member %1$s; first run 'qjfs admin journal remove %1$s'"
                .formatted(id));
      }
    }
    if (!isEnabled(service) && nextIds.size() != current.journalServers().size()) {
      throw new ConfigException(REQUIRED_LEVEL.describeRequirement("Another journal server"));
    }
  }
}
