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
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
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

  /** Calls of one kind beyond this are refused, so a hung disk cannot take every admin thread. */
  static final int MAX_CONCURRENT_CALLS = 16;

  /** Derives one checkpoint from another. */
  @FunctionalInterface
  public interface Rewriter {
    /** Returns the digest of the chunks that it has passed to {@code target}. */
    long rewriteChunks(CheckpointReader source, ChunkSink target) throws IOException;
  }

  private interface DiskCall<T> {
    T run() throws IOException;
  }

  record ReadRequest(long txid, long offset, long lengthBytes, DiskPriority priority) {}

  record FetchRequest(
      JournalId journalId, long epoch, long txid, long digest, String sourceHost, int sourcePort) {
    /** Returns whether {@code checkpoint} contains every edit of the requested one. */
    private boolean isCoveredBy(CheckpointInfo checkpoint) {
      return checkpoint.txid() >= txid
          && Epochs.getIncarnation(checkpoint.epoch()) == Epochs.getIncarnation(epoch)
          && checkpoint.identity().journalId().isCompatibleWith(journalId);
    }
  }

  private final CheckpointRepository repository;
  private final AdminClient client;
  private volatile Predicate<JournalId> journalFilter = _ -> true;
  private volatile BooleanSupplier legacyListingCondition = () -> true;
  private volatile Supplier<@Nullable Long> spareBytesSource = () -> null;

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
    Semaphore listPermits = new Semaphore(MAX_CONCURRENT_CALLS);
    Semaphore fetchPermits = new Semaphore(MAX_CONCURRENT_CALLS);
    server.addHandler(
        LIST_PATH,
        () ->
            new CheckpointListing(
                runLimited(listPermits, repository::listCheckpoints).stream()
                    .filter(this::isListed)
                    .toList(),
                spareBytesSource.get()));
    server.addStreamHandler(READ_PATH, ReadRequest.class, this::handleRead);
    server.addHandler(
        FETCH_PATH,
        FetchRequest.class,
        request -> runLimited(fetchPermits, () -> handleFetch(request, retainedCount)));
  }

  private static <T> T runLimited(Semaphore permits, DiskCall<T> call) throws IOException {
    if (!permits.tryAcquire()) {
      throw new AdminException(
          AdminException.UNAVAILABLE, MAX_CONCURRENT_CALLS + " calls are waiting for the disk");
    }
    try {
      return call.run();
    } finally {
      permits.release();
    }
  }

  /** Sets the source of {@link CheckpointListing#spareBytes}. */
  public void setSpareBytesSource(Supplier<@Nullable Long> source) {
    spareBytesSource = source;
  }

  /**
   * A checkpoint with the nonce 0 may be from any format, and is listed only while {@code
   * condition} holds.
   */
  public void setLegacyListingCondition(BooleanSupplier condition) {
    legacyListingCondition = condition;
  }

  private boolean isListed(CheckpointInfo checkpoint) {
    return !checkpoint.identity().journalId().equals(JournalId.LEGACY)
        || legacyListingCondition.getAsBoolean();
  }

  /** Restricts the checkpoints that peers can store here to those whose journal ID matches. */
  public void setJournalFilter(Predicate<JournalId> filter) {
    journalFilter = filter;
  }

  /** Returns the peer's checkpoints, newest first. */
  public List<CheckpointInfo> listCheckpoints(InetSocketAddress peer) throws IOException {
    return getListing(peer).checkpoints();
  }

  public CheckpointListing getListing(InetSocketAddress peer) throws IOException {
    return getListing(client, peer);
  }

  /** For a caller without a repository. */
  public static CheckpointListing getListing(AdminClient client, InetSocketAddress peer)
      throws IOException {
    return client.call(peer, LIST_PATH, CheckpointListing.class, LIST_TIMEOUT);
  }

  /**
   * Copies the peer's checkpoint into this repository, checked and synced, at background priority.
   */
  public CheckpointInfo downloadCheckpoint(
      InetSocketAddress peer, long txid, ProgressListener progress) throws IOException {
    try (CheckpointReader reader = openReader(peer, txid, DiskPriority.BACKGROUND)) {
      return storeInBackground(reader, progress);
    }
  }

  /** Like {@link #downloadCheckpoint}, but stores only the chunks that {@code rewriter} writes. */
  public CheckpointInfo downloadRewritten(InetSocketAddress peer, long txid, Rewriter rewriter)
      throws IOException {
    try (CheckpointReader reader = openReader(peer, txid, DiskPriority.BACKGROUND);
        CheckpointWriter writer =
            repository.createCopyWriter(reader.getInfo(), DiskPriority.BACKGROUND)) {
      writer.setEpoch(reader.getInfo().epoch());
      return writer.commit(
          rewriter.rewriteChunks(reader, writer), reader.getInfo().createdMillis());
    }
  }

  /** Also passes each chunk to {@code sink}, so that a server loads while it downloads. */
  public CheckpointInfo downloadCheckpoint(
      InetSocketAddress peer, long txid, ChunkSink sink, int threadCount, ProgressListener progress)
      throws IOException {
    try (CheckpointReader reader = openReader(peer, txid, DiskPriority.FOREGROUND);
        CheckpointWriter writer =
            repository.createCopyWriter(reader.getInfo(), DiskPriority.FOREGROUND)) {
      return writer.copyCheckpoint(reader, sink, threadCount, progress);
    }
  }

  /** Opens the peer's checkpoint, without using the local disk. */
  public CheckpointReader openReader(InetSocketAddress peer, long txid, DiskPriority priority)
      throws IOException {
    CheckpointInfo info =
        listCheckpoints(peer).stream()
            .filter(checkpoint -> checkpoint.txid() == txid)
            .findFirst()
            .orElseThrow(() -> createNotFound(txid));
    return openReader(peer, info, priority);
  }

  /** For a caller without a repository. Reads at background priority. */
  public static CheckpointReader openReader(
      AdminClient client, InetSocketAddress peer, CheckpointInfo info) throws IOException {
    return new CheckpointReader(new RemoteSource(client, peer, info, DiskPriority.BACKGROUND));
  }

  private CheckpointReader openReader(
      InetSocketAddress peer, CheckpointInfo info, DiskPriority priority) throws IOException {
    return repository.checkIdentity(
        new CheckpointReader(new RemoteSource(client, peer, info, priority)), info.txid());
  }

  private CheckpointInfo storeInBackground(CheckpointReader reader, ProgressListener progress)
      throws IOException {
    try (CheckpointWriter writer =
        repository.createCopyWriter(reader.getInfo(), DiskPriority.BACKGROUND)) {
      return writer.copyCheckpoint(
          reader, (_, _) -> {}, CheckpointRepository.COPY_THREAD_COUNT, progress);
    }
  }

  /**
   * Returns once {@code peer} holds a synced copy of {@code checkpoint} whose checksums it has
   * checked during this call. The peer downloads it from {@code source} if it has no intact copy.
   * If the source has replaced it, a newer checkpoint of the peer or the source counts, after the
   * same checks.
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
    Path file = repository.getPath(request.txid());
    ServedFiles servedFiles = repository.getServedFiles();
    try (DirectFile source = servedFiles.openFile(file, request.priority());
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
        servedFiles.recordRead(file);
      }
    } catch (NoSuchFileException e) {
      throw createNotFound(request.txid());
    } catch (UnreadableCheckpointException e) {
      repository.markUnreadable(request.txid(), e);
      throw e;
    }
  }

  private synchronized CheckpointInfo handleFetch(FetchRequest request, int retainedCount)
      throws IOException {
    checkJournalId(request.journalId());
    // Such a file must neither conflict with the requested one nor count as a newer one.
    repository.archiveRolledBack(request.epoch(), request.txid());
    CheckpointInfo info;
    try {
      info = repository.verifyCheckpoint(request.txid());
    } catch (NoSuchFileException | DamagedCheckpointException | UnreadableCheckpointException e) {
      info = obtainCheckpoint(request);
    }
    if (info.txid() == request.txid() && info.digest() != request.digest()) {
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

  /** Checkpoints that are replaced faster than they are confirmed must not block the purge. */
  private CheckpointInfo obtainCheckpoint(FetchRequest request) throws IOException {
    Optional<CheckpointInfo> newer = repository.findLatest().filter(request::isCoveredBy);
    InetSocketAddress source =
        InetSocketAddress.createUnresolved(request.sourceHost(), request.sourcePort());
    try {
      CheckpointInfo offered =
          listCheckpoints(source).reversed().stream()
              .filter(request::isCoveredBy)
              .filter(checkpoint -> newer.isEmpty() || checkpoint.txid() == request.txid())
              .findFirst()
              .orElseThrow(() -> createNotFound(request.txid()));
      try (CheckpointReader reader = openReader(source, offered, DiskPriority.BACKGROUND)) {
        checkJournalId(reader.getInfo().identity().journalId());
        return storeInBackground(reader, ProgressListener.NONE);
      }
    } catch (IOException downloadFailure) {
      return repository.verifyCheckpoint(newer.orElseThrow(() -> downloadFailure).txid());
    }
  }

  /** A checkpoint of another journal would displace this server's own. */
  private void checkJournalId(JournalId journalId) throws IOException {
    if (!journalFilter.test(journalId)) {
      throw new AdminException(
          AdminException.CONFLICT,
          "This server is loading, or does not belong to journalId=" + journalId);
    }
    for (CheckpointInfo local : repository.listCheckpoints()) {
      repository.checkJournalId(local, journalId);
    }
  }

  private static AdminException createNotFound(long txid) {
    return new AdminException(AdminException.NOT_FOUND, "No checkpoint at txid=" + txid);
  }
}
