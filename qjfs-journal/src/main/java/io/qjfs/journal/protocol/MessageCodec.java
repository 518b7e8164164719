package io.qjfs.journal.protocol;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a {@link Message} as a type byte followed by its fields in declaration order, big-endian.
 * {@link Message.Hello} starts with {@link #MIN_VERSION}.
 */
public final class MessageCodec {
  /** Largest encoded message: a full read plus the largest batch fit with room to spare. */
  public static final int MAX_MESSAGE_BYTES = 2 * Batch.MAX_PAYLOAD_BYTES;

  /** That of release 0.3.0, in which every connection starts. */
  public static final int MIN_VERSION = 4;

  /** Adds {@link Message.Version}, {@link Membership} and {@link PeerReport#servesReads}. */
  public static final int VERSION = 5;

  private static final int MAX_STRING_BYTES = 0xFFFF;

  private static final int HELLO = 1;
  private static final int PROBE = 2;
  private static final int STATUS = 3;
  private static final int NEW_EPOCH = 4;
  private static final int PROMISE = 5;
  private static final int REJECTED = 6;
  private static final int CONFIRM = 7;
  private static final int CONFIRMED = 8;
  private static final int OPEN_STREAM = 9;
  private static final int APPEND = 10;
  private static final int SYNCED = 11;
  private static final int ADMIT = 12;
  private static final int SKIP_TO = 13;
  private static final int FETCH = 14;
  private static final int FETCHED = 15;
  private static final int REPAIR_NEEDED = 16;
  private static final int REPAIR = 17;
  private static final int RELEASE = 18;
  private static final int EDITS = 20;
  private static final int IDENTITY = 40;
  private static final int TAIL = 41;
  private static final int STORE_ADMISSIONS = 42;
  private static final int ADMISSIONS_STORED = 43;
  private static final int ROLLED_BACK = 44;
  private static final int INCARNATION_PROBE = 45;
  private static final int PUBLISH = 50;
  private static final int PUBLISHED = 51;
  private static final int OPEN_STREAM_REQUIRING_NONCE = 52;

  // Version 5. Used only if a report has servesReads.
  private static final int PUBLISH_WITH_READS = 53;
  private static final int PUBLISHED_WITH_READS = 54;

  // Version 5. Used only once a member list is journaled.
  private static final int KNOWN_MEMBERSHIP = 60;

  // Version 5.
  private static final int STATUS_WITH_FULL_DISK = 61;

  private MessageCodec() {}

  /** Appends the encoding of {@code message} to {@code output}. */
  public static void encodeMessage(Message message, ByteBuf output) {
    switch (message) {
      case Message.Hello hello -> writeHello(output, hello);
      // A client of version 4 fails on an unknown type, but ignores a rejection before any status.
      case Message.Version(int version) -> output.writeByte(REJECTED).writeLong(-version);
      case Message.Identity notice -> notice.identity().encode(output.writeByte(IDENTITY));
      case Message.Probe probe -> writeProbe(output, probe);
      case Message.Status status -> {
        output.writeByte(status.isDiskFull() ? STATUS_WITH_FULL_DISK : STATUS);
        output.writeLong(status.probeId()).writeLong(status.holderSilenceNanos());
        writeServerStatus(output, status.server());
        status.server().supersessions().encode(output);
      }
      case Message.KnownMembership(MembershipVersion version) ->
          output
              .writeByte(KNOWN_MEMBERSHIP)
              .writeLong(version.epoch())
              .writeLong(version.sequence());
      case Message.NewEpoch request -> output.writeByte(NEW_EPOCH).writeLong(request.epoch());
      case Message.Promise promise -> {
        writeServerStatus(output.writeByte(PROMISE).writeLong(promise.epoch()), promise.server());
        promise.history().encode(output);
        promise.server().supersessions().encode(output);
      }
      case Message.Rejected rejected -> output.writeByte(REJECTED).writeLong(rejected.epoch());
      case Message.Confirm confirm -> {
        output.writeByte(CONFIRM).writeLong(confirm.epoch());
        output.writeLong(confirm.round()).writeLong(confirm.commitTxid());
      }
      case Message.Confirmed confirmed -> {
        output.writeByte(CONFIRMED).writeLong(confirmed.epoch());
        output.writeLong(confirmed.round()).writeBoolean(confirmed.voter());
      }
      case Message.OpenStream open -> {
        output.writeByte(open.requiresNonce() ? OPEN_STREAM_REQUIRING_NONCE : OPEN_STREAM);
        open.history().encode(output.writeLong(open.epoch()));
        open.supersessions().encode(output.writeLong(open.purgedTxid()));
      }
      case Message.Append append -> {
        output.writeByte(APPEND).writeLong(append.epoch()).writeLong(append.commitTxid());
        output.writeBytes(append.batch().getEncoding());
      }
      case Message.Synced synced -> {
        output.writeByte(SYNCED).writeLong(synced.epoch()).writeLong(synced.syncedTxid());
        output.writeLong(synced.purgedTxid()).writeBoolean(synced.voter());
      }
      case Message.StoreAdmissions store ->
          store
              .supersessions()
              .encode(
                  output
                      .writeByte(STORE_ADMISSIONS)
                      .writeLong(store.epoch())
                      .writeLong(store.sequence()));
      case Message.AdmissionsStored stored -> {
        output.writeByte(ADMISSIONS_STORED).writeLong(stored.epoch());
        output.writeLong(stored.sequence()).writeBoolean(stored.voter());
      }
      case Message.Admit admit ->
          output.writeByte(ADMIT).writeLong(admit.epoch()).writeLong(admit.txid());
      case Message.SkipTo skip -> {
        output.writeByte(SKIP_TO).writeLong(skip.epoch());
        output.writeLong(skip.purgePoint().epoch()).writeLong(skip.purgePoint().txid());
      }
      case Message.Fetch fetch ->
          output.writeByte(FETCH).writeLong(fetch.epoch()).writeLong(fetch.afterTxid());
      case Message.Fetched fetched -> {
        output.writeByte(FETCHED).writeLong(fetched.epoch()).writeLong(fetched.afterTxid());
        writeBatches(output, fetched.batches());
      }
      case Message.RepairNeeded needed ->
          output.writeByte(REPAIR_NEEDED).writeLong(needed.epoch()).writeLong(needed.afterTxid());
      case Message.Repair repair ->
          writeBatches(output.writeByte(REPAIR).writeLong(repair.epoch()), repair.batches());
      case Message.Release release -> {
        output.writeByte(RELEASE).writeLong(release.epoch()).writeLong(release.commitTxid());
        writeString(output, release.successorId());
      }
      case Message.Publish publish -> writePublish(output, publish);
      case Message.Published published -> writePublished(output, published);
      case Message.Tail(LogPosition state) ->
          output.writeByte(TAIL).writeLong(state.epoch()).writeLong(state.txid());
      case Message.RolledBack(Rollback rollback) -> rollback.encode(output.writeByte(ROLLED_BACK));
      case Message.Edits edits -> {
        output.writeByte(EDITS).writeLong(edits.afterTxid()).writeLong(edits.commitTxid());
        writeBatches(output.writeBoolean(edits.continued()), edits.batches());
      }
    }
  }

  private static void writeHello(ByteBuf output, Message.Hello hello) {
    output.writeByte(HELLO).writeInt(MIN_VERSION);
    writeString(output, hello.clusterId());
    writeString(output, hello.serverId());
    writeString(output, hello.clientId());
    hello.identity().encode(output);
    output.writeBoolean(hello.isIdAgreed()).writeLong(hello.leaseTimeoutNanos());
  }

  private static void writeProbe(ByteBuf output, Message.Probe probe) {
    if (probe.incarnation() == 0) {
      output.writeByte(PROBE);
    } else {
      output.writeByte(INCARNATION_PROBE).writeLong(probe.incarnation());
    }
    output.writeLong(probe.probeId()).writeBoolean(probe.eligible());
    output.writeLong(probe.appliedTxid()).writeBoolean(probe.hasRetriedCalls());
    output.writeLong(probe.purgeTxid());
  }

  /**
   * Decodes all readable bytes of {@code input} as one message.
   *
   * @throws JournalFormatException if they are not exactly one valid message
   */
  public static Message decodeMessage(ByteBuf input) {
    try {
      Message message = readMessage(input);
      if (input.isReadable()) {
        throw new JournalFormatException(
            "Journal message has trailingBytes=" + input.readableBytes());
      }
      return message;
    } catch (IndexOutOfBoundsException e) {
      throw new JournalFormatException("Truncated journal message", e);
    }
  }

  private static Message readMessage(ByteBuf input) {
    int type = input.readUnsignedByte();
    return switch (type) {
      case HELLO -> readHello(input);
      case IDENTITY -> new Message.Identity(JournalIdentity.decode(input));
      case PROBE -> readProbe(input, 0);
      case INCARNATION_PROBE -> readProbe(input, input.readLong());
      case STATUS, STATUS_WITH_FULL_DISK ->
          new Message.Status(
              input.readLong(),
              input.readLong(),
              readServerStatus(input).withSupersessions(Supersessions.decode(input)),
              type == STATUS_WITH_FULL_DISK);
      case KNOWN_MEMBERSHIP ->
          new Message.KnownMembership(new MembershipVersion(input.readLong(), input.readLong()));
      case NEW_EPOCH -> new Message.NewEpoch(input.readLong());
      case PROMISE -> readPromise(input);
      case REJECTED -> readRejectedOrVersion(input);
      case CONFIRM -> new Message.Confirm(input.readLong(), input.readLong(), input.readLong());
      case CONFIRMED ->
          new Message.Confirmed(input.readLong(), input.readLong(), input.readBoolean());
      case OPEN_STREAM, OPEN_STREAM_REQUIRING_NONCE ->
          new Message.OpenStream(
              input.readLong(),
              EpochHistory.decode(input),
              input.readLong(),
              Supersessions.decode(input),
              type == OPEN_STREAM_REQUIRING_NONCE);
      case APPEND -> new Message.Append(input.readLong(), input.readLong(), readBatch(input));
      case SYNCED ->
          new Message.Synced(
              input.readLong(), input.readLong(), input.readLong(), input.readBoolean());
      case STORE_ADMISSIONS ->
          new Message.StoreAdmissions(
              input.readLong(), input.readLong(), Supersessions.decode(input));
      case ADMISSIONS_STORED ->
          new Message.AdmissionsStored(input.readLong(), input.readLong(), input.readBoolean());
      case ADMIT -> new Message.Admit(input.readLong(), input.readLong());
      case SKIP_TO ->
          new Message.SkipTo(input.readLong(), new LogPosition(input.readLong(), input.readLong()));
      case FETCH -> new Message.Fetch(input.readLong(), input.readLong());
      case FETCHED -> new Message.Fetched(input.readLong(), input.readLong(), readBatches(input));
      case REPAIR_NEEDED -> new Message.RepairNeeded(input.readLong(), input.readLong());
      case REPAIR -> new Message.Repair(input.readLong(), readBatches(input));
      case RELEASE -> new Message.Release(input.readLong(), input.readLong(), readString(input));
      case PUBLISH, PUBLISH_WITH_READS ->
          new Message.Publish(input.readLong(), readReport(input, type == PUBLISH_WITH_READS));
      case PUBLISHED, PUBLISHED_WITH_READS ->
          new Message.Published(
              input.readLong(),
              input.readLong(),
              readList(input, report -> readReport(report, type == PUBLISHED_WITH_READS)));
      case TAIL -> new Message.Tail(new LogPosition(input.readLong(), input.readLong()));
      case ROLLED_BACK -> new Message.RolledBack(Rollback.decode(input));
      case EDITS ->
          new Message.Edits(
              input.readLong(), input.readLong(), input.readBoolean(), readBatches(input));
      default -> throw new JournalFormatException("Unknown journal message: type=" + type);
    };
  }

  private static Message readProbe(ByteBuf input, long incarnation) {
    return new Message.Probe(
        input.readLong(),
        input.readBoolean(),
        input.readLong(),
        input.readBoolean(),
        input.readLong(),
        incarnation);
  }

  private static Message readPromise(ByteBuf input) {
    long epoch = input.readLong();
    JournalServerStatus server = readServerStatus(input);
    EpochHistory history = EpochHistory.decode(input);
    return new Message.Promise(
        epoch, server.withSupersessions(Supersessions.decode(input)), history);
  }

  private static Message readRejectedOrVersion(ByteBuf input) {
    long value = input.readLong();
    if (value >= 0) {
      return new Message.Rejected(value);
    }
    if (value < -Integer.MAX_VALUE || value > -MIN_VERSION) {
      throw new JournalFormatException("Invalid journal protocol: version=" + -value);
    }
    return new Message.Version((int) -value);
  }

  private static Message readHello(ByteBuf input) {
    int version = input.readInt();
    if (version != MIN_VERSION) {
      throw new JournalFormatException(
          "Unsupported journal protocol: version=%d, expectedVersion=%d"
              .formatted(version, MIN_VERSION));
    }
    return new Message.Hello(
        readString(input),
        readString(input),
        readString(input),
        JournalIdentity.decode(input),
        input.readBoolean(),
        input.readLong());
  }

  private static void writeServerStatus(ByteBuf output, JournalServerStatus status) {
    output.writeBoolean(status.voter()).writeBoolean(status.dataLost());
    output.writeLong(status.promisedEpoch()).writeLong(status.lastLogEpoch());
    output.writeLong(status.syncedTxid()).writeLong(status.commitTxid());
    output.writeLong(status.purgedTxid()).writeInt(status.segmentCount());
    output.writeInt(status.damagedSegmentCount()).writeLong(status.syncLatencyMicros());
    writeString(output, Objects.requireNonNullElse(status.leaseHolderId(), ""));
    output.writeShort(status.standbys().size());
    for (JournalServerStatus.Standby standby : status.standbys()) {
      writeString(output, standby.id());
      output.writeLong(standby.appliedTxid()).writeBoolean(standby.hasRetriedCalls());
    }
  }

  private static JournalServerStatus readServerStatus(ByteBuf input) {
    return new JournalServerStatus(
        input.readBoolean(),
        input.readBoolean(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readInt(),
        input.readInt(),
        input.readLong(),
        readOptionalString(input),
        readList(input, MessageCodec::readStandby),
        Supersessions.NONE);
  }

  private static JournalServerStatus.Standby readStandby(ByteBuf input) {
    return new JournalServerStatus.Standby(
        readString(input), input.readLong(), input.readBoolean());
  }

  private static void writePublish(ByteBuf output, Message.Publish publish) {
    boolean includesReads = publish.report().servesReads();
    output.writeByte(includesReads ? PUBLISH_WITH_READS : PUBLISH).writeLong(publish.sentNanos());
    writeReport(output, publish.report(), includesReads);
  }

  private static void writePublished(ByteBuf output, Message.Published published) {
    boolean includesReads = published.reports().stream().anyMatch(PeerReport::servesReads);
    output.writeByte(includesReads ? PUBLISHED_WITH_READS : PUBLISHED);
    output.writeLong(published.sentNanos()).writeLong(published.commitTxid());
    output.writeShort(published.reports().size());
    published.reports().forEach(report -> writeReport(output, report, includesReads));
  }

  private static void writeReport(ByteBuf output, PeerReport report, boolean includesReads) {
    writeString(output, report.id());
    output.writeBoolean(report.isPreferred());
    if (includesReads) {
      output.writeBoolean(report.servesReads());
    }
    output.writeLong(report.roundTripNanos());
    output.writeShort(report.values().size());
    report.values().forEach(output::writeLong);
  }

  private static PeerReport readReport(ByteBuf input, boolean includesReads) {
    return new PeerReport(
        readString(input),
        input.readBoolean(),
        includesReads && input.readBoolean(),
        input.readLong(),
        readList(input, ByteBuf::readLong));
  }

  /** Reads an unsigned 16-bit count and that many elements. */
  static <T> List<T> readList(ByteBuf input, Function<ByteBuf, T> elementReader) {
    List<T> elements = new ArrayList<>();
    for (int remaining = input.readUnsignedShort(); remaining > 0; remaining--) {
      elements.add(elementReader.apply(input));
    }
    return List.copyOf(elements);
  }

  private static void writeBatches(ByteBuf output, List<Batch> batches) {
    int sizeBytes = 0;
    for (Batch batch : batches) {
      sizeBytes += batch.getSizeBytes();
    }
    output.ensureWritable(sizeBytes);
    for (Batch batch : batches) {
      output.writeBytes(batch.getEncoding());
    }
  }

  /** Reads batches up to the end of the message. */
  private static List<Batch> readBatches(ByteBuf input) {
    ByteBuffer bytes = input.nioBuffer();
    input.skipBytes(bytes.remaining());
    List<Batch> batches = new ArrayList<>();
    while (bytes.hasRemaining()) {
      Batch batch = Batch.tryDecode(bytes);
      if (batch == null) {
        throw new JournalFormatException(
            "Damaged batch in journal message: index=" + batches.size());
      }
      batches.add(batch);
    }
    return batches;
  }

  private static Batch readBatch(ByteBuf input) {
    List<Batch> batches = readBatches(input);
    if (batches.size() != 1) {
      throw new JournalFormatException("Append message has batchCount=" + batches.size());
    }
    return batches.getFirst();
  }

  /** Writes an unsigned 16-bit length and UTF-8 bytes. */
  public static void writeString(ByteBuf output, String value) {
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    if (bytes.length > MAX_STRING_BYTES) {
      throw new IllegalArgumentException("Identifier is too long: lengthBytes=" + bytes.length);
    }
    output.writeShort(bytes.length).writeBytes(bytes);
  }

  /** Reads what {@link #writeString} wrote. */
  public static String readString(ByteBuf input) {
    return input.readSlice(input.readUnsignedShort()).toString(StandardCharsets.UTF_8);
  }

  private static @Nullable String readOptionalString(ByteBuf input) {
    String value = readString(input);
    return value.isEmpty() ? null : value;
  }
}
