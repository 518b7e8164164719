package io.qjfs.checkpoint;

import io.qjfs.common.ChunkSink;
import io.qjfs.common.Epochs;
import io.qjfs.common.JournalId;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.AdminException;
import io.qjfs.common.admin.AdminServer;
import io.qjfs.common.tls.MemberRole;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Copies checkpoints between repositories. Addresses are admin ports. Methods block. */
public final class CheckpointTransfer {
  static final String READ_PATH = "/checkpoints/read";
  private static final String LIST_PATH = "/checkpoints/list";
  private static final String FETCH_PATH = "/checkpoints/fetch";
  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(5);
  private static final int COPY_BUFFER_BYTES = 1 << 20;

  /** A peer that copies or verifies more slowly than this counts as failed. */
  private static final long MIN_FETCH_BYTES_PER_SECOND = 20 << 20;

  record ListReply(List<CheckpointInfo> checkpoints) {}

  /** An earlier release sends no {@code priority}. */
  record ReadRequest(long txid, long offset, long lengthBytes, @Nullable DiskPriority priority) {}

  /** An earlier release sends no {@code journalId}. */
  record FetchRequest(
      @Nullable JournalId journalId,
      long epoch,
      long txid,
      long digest,
      String sourceHost,
      int sourcePort) {}

  private final CheckpointRepository repository;
  private final AdminClient client;
  private volatile Predicate<JournalId> journalFilter = _ -> true;

  public CheckpointTransfer(CheckpointRepository repository, AdminClient client) {
    this.repository = repository;
    this.client = client;
  }

  /**
   * Lets peers list and download this repository's checkpoints, and ask it to store theirs.
   *
   * @param retainedCount how many checkpoints remain after a peer has added one
   */
  public void addHandlers(AdminServer server, int retainedCount) {
    server.grantAccess(LIST_PATH, MemberRole.NAMESPACE_SERVER, MemberRole.JOURNAL_SERVER);
    server.grantAccess(READ_PATH, MemberRole.NAMESPACE_SERVER, MemberRole.JOURNAL_SERVER);
    server.grantAccess(FETCH_PATH, MemberRole.NAMESPACE_SERVER);
    server.addHandler(LIST_PATH, () -> new ListReply(repository.listCheckpoints()));
    server.addStreamHandler(READ_PATH, ReadRequest.class, this::handleRead);
    server.addHandler(
        FETCH_PATH, FetchRequest.class, request -> handleFetch(request, retainedCount));
  }

  /** Restricts the checkpoints that peers can store here to those whose journal ID matches. */
  public void setJournalFilter(Predicate<JournalId> filter) {
    journalFilter = filter;
  }

  /** Returns the peer's checkpoints, newest first. */
  public List<CheckpointInfo> listCheckpoints(InetSocketAddress peer) throws IOException {
    return listCheckpoints(client, peer);
  }

  /** The same for a caller without a repository. */
  public static List<CheckpointInfo> listCheckpoints(AdminClient client, InetSocketAddress peer)
      throws IOException {
    return client.call(peer, LIST_PATH, ListReply.class, LIST_TIMEOUT).checkpoints();
  }

  /**
   * Copies the peer's checkpoint into this repository, checked and synced, at background priority.
   */
  public CheckpointInfo downloadCheckpoint(
      InetSocketAddress peer, long txid, ProgressListener progress) throws IOException {
    return downloadCheckpoint(
        peer,
        txid,
        (_, _) -> {},
        CheckpointRepository.COPY_THREAD_COUNT,
        progress,
        DiskPriority.BACKGROUND);
  }

  /** Also passes each chunk to {@code sink}, so that a server loads while it downloads. */
  public CheckpointInfo downloadCheckpoint(
      InetSocketAddress peer, long txid, ChunkSink sink, int threadCount, ProgressListener progress)
      throws IOException {
    return downloadCheckpoint(peer, txid, sink, threadCount, progress, DiskPriority.FOREGROUND);
  }

  private CheckpointInfo downloadCheckpoint(
      InetSocketAddress peer,
      long txid,
      ChunkSink sink,
      int threadCount,
      ProgressListener progress,
      DiskPriority priority)
      throws IOException {
    CheckpointInfo info =
        listCheckpoints(peer).stream()
            .filter(checkpoint -> checkpoint.txid() == txid)
            .findFirst()
            .orElseThrow(() -> createNotFound(txid));
    try (CheckpointReader reader =
            repository.checkIdentity(
                new CheckpointReader(new RemoteSource(client, peer, info, priority)), txid);
        CheckpointWriter writer =
            repository.createWriter(txid, reader.getInfo().identity(), priority)) {
      return writer.copyCheckpoint(reader, sink, threadCount, progress);
    }
  }

  /**
   * Returns once {@code peer} holds a synced copy of {@code checkpoint} whose checksums it has
   * checked during this call. The peer downloads it from {@code source} if it has no intact copy.
   * If that fails, a newer checkpoint of the peer counts, after the same checks.
   */
  public void replicateCheckpoint(
      CheckpointInfo checkpoint, InetSocketAddress source, InetSocketAddress peer)
      throws IOException {
    client.call(
        peer,
        FETCH_PATH,
        new FetchRequest(
            checkpoint.identity().journalId(),
            checkpoint.epoch(),
            checkpoint.txid(),
            checkpoint.digest(),
            source.getHostString(),
            source.getPort()),
        CheckpointInfo.class,
        RemoteSource.READ_TIMEOUT.plusSeconds(checkpoint.sizeBytes() / MIN_FETCH_BYTES_PER_SECOND));
  }

  private void handleRead(ReadRequest request, AdminServer.Reply reply) throws IOException {
    try (DirectFile source =
            new DirectFile(
                repository.getPath(request.txid()),
                StandardOpenOption.READ,
                Objects.requireNonNullElse(request.priority(), DiskPriority.FOREGROUND));
        RangeSource.Range range = source.openRange(request.offset(), request.lengthBytes())) {
      if (request.offset() < 0
          || request.lengthBytes() < 0
          || request.lengthBytes() > source.getSizeBytes() - request.offset()) {
        throw new AdminException(AdminException.BAD_REQUEST, "Range outside the file: " + request);
      }
      OutputStream output = reply.openBody(request.lengthBytes());
      ByteBuffer buffer = ByteBuffer.allocate(COPY_BUFFER_BYTES);
      for (long remaining = request.lengthBytes(); remaining > 0; remaining -= buffer.limit()) {
        range.readFully(buffer.clear().limit((int) Math.min(remaining, COPY_BUFFER_BYTES)));
        output.write(buffer.array(), 0, buffer.limit());
      }
    } catch (NoSuchFileException e) {
      throw createNotFound(request.txid());
    }
  }

  private synchronized CheckpointInfo handleFetch(FetchRequest request, int retainedCount)
      throws IOException {
    checkJournalId(Objects.requireNonNullElse(request.journalId(), JournalId.LEGACY));
    // Such a file must neither conflict with the requested one nor count as a newer one.
    repository.archiveCheckpoints(
        request.epoch(),
        local ->
            CheckpointRepository.precedesIncarnation(local, request.epoch())
                && local.txid() >= request.txid());
    CheckpointInfo info;
    try {
      info = repository.verifyCheckpoint(request.txid());
    } catch (NoSuchFileException | DamagedCheckpointException e) {
      InetSocketAddress source =
          InetSocketAddress.createUnresolved(request.sourceHost(), request.sourcePort());
      try {
        info = downloadCheckpoint(source, request.txid(), ProgressListener.NONE);
      } catch (IOException downloadFailure) {
        // Checkpoints that are replaced faster than they are confirmed must not block the purge.
        CheckpointInfo newer =
            repository
                .findLatest()
                .filter(latest -> continuesCheckpoint(latest, request))
                .orElseThrow(() -> downloadFailure);
        return repository.verifyCheckpoint(newer.txid());
      }
    }
    if (info.digest() != request.digest()) {
      throw new AdminException(
          AdminException.CONFLICT,
          "The checkpoint at txid=%d has digest=%016x, expected %016x"
              .formatted(info.txid(), info.digest(), request.digest()));
    }
    // The confirmed file must remain, because newer ones have not just been verified.
    int newerCount = repository.listCheckpoints().indexOf(info);
    repository.retainLatest(Math.max(retainedCount, newerCount + 1));
    return info;
  }

  /** A checkpoint of a higher incarnation may be one that a forced claim has abandoned. */
  private static boolean continuesCheckpoint(CheckpointInfo local, FetchRequest request) {
    return local.txid() > request.txid()
        && Epochs.getIncarnation(local.epoch()) == Epochs.getIncarnation(request.epoch());
  }

  /** A checkpoint of another journal would displace this server's own. */
  private void checkJournalId(JournalId journalId) throws IOException {
    if (!journalFilter.test(journalId)) {
      throw new AdminException(
          AdminException.CONFLICT, "This server's log does not belong to journalId=" + journalId);
    }
    for (CheckpointInfo local : repository.listCheckpoints()) {
      repository.checkJournalId(local, journalId);
    }
  }

  private static AdminException createNotFound(long txid) {
    return new AdminException(AdminException.NOT_FOUND, "No checkpoint at txid=" + txid);
  }
}
