package io.qjfs.journal.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.common.JournalId;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  private static final Batch BATCH = Batch.encode(3, 10, 2, ByteBuffer.wrap(new byte[] {1, 2, 3}));
  private static final EpochHistory HISTORY =
      EpochHistory.startAt(new LogPosition(1, 4)).withBatch(BATCH);

  private static final JournalIdentity IDENTITY =
      new JournalIdentity(new JournalId(1, 2, 3), List.of("jn1", "jn2"));
  private static final PeerReport REPORT = new PeerReport("ns1", true, false, 1, List.of(2L, 3L));
  private static final PeerReport READER_REPORT = new PeerReport("ns2", false, true, 1, List.of());
  private static final List<Message> SAMPLES =
      List.of(
          new Message.Hello("cluster", "jn1", "ns\u00e9", IDENTITY, true, 4),
          new Message.Identity(IDENTITY),
          new Message.Version(MessageCodec.VERSION),
          new Message.Probe(1, true, 2, false, 3, 0),
          new Message.Probe(1, true, 2, false, 3, 4),
          new Message.Status(1, 2, createStatus(null), false),
          new Message.Status(1, 2, createStatus(null), true),
          new Message.NewEpoch(1),
          new Message.Promise(1, createStatus("ns1"), HISTORY),
          new Message.Rejected(1),
          new Message.Confirm(1, 2, 3),
          new Message.Confirmed(1, 2, true),
          new Message.OpenStream(1, HISTORY, 2, Supersessions.NONE, false),
          new Message.OpenStream(1, HISTORY, 2, Supersessions.NONE.withUpgradeNonce(3), true),
          new Message.Append(1, 2, BATCH),
          new Message.Synced(1, 2, 3, true),
          new Message.StoreAdmissions(
              1,
              2,
              Supersessions.NONE.withIncarnation(3).withAdmission("jn1", new Admission(4, 5))),
          new Message.StoreAdmissions(
              1,
              2,
              Supersessions.NONE
                  .withAdmission("jn1", new Admission(4, 5))
                  .withMembership(
                      new Membership(new MembershipVersion(6, 7), List.of("jn1", "jn4")))),
          new Message.KnownMembership(new MembershipVersion(1, 2)),
          new Message.AdmissionsStored(1, 2, true),
          new Message.Admit(1, 2),
          new Message.SkipTo(1, new LogPosition(2, 3)),
          new Message.Fetch(1, 2),
          new Message.Fetched(1, 2, List.of()),
          new Message.RepairNeeded(1, 2),
          new Message.Repair(1, List.of(BATCH)),
          new Message.Release(1, 2, "ns2"),
          new Message.Tail(new LogPosition(1, 2)),
          new Message.Publish(1, REPORT),
          new Message.Published(1, 2, List.of(REPORT, REPORT)),
          new Message.Publish(1, READER_REPORT),
          new Message.Published(1, 2, List.of(REPORT, READER_REPORT)),
          new Message.RolledBack(new Rollback(new LogPosition(1, 2), 30, 40, HISTORY)),
          new Message.Edits(1, 2, true, List.of(BATCH, BATCH)));

  private static JournalServerStatus createStatus(String leaseHolderId) {
    return new JournalServerStatus(
        true,
        false,
        1,
        2,
        3,
        4,
        5,
        6,
        7,
        8,
        leaseHolderId,
        List.of(new JournalServerStatus.Standby("ns2", 9, true)),
        Supersessions.NONE);
  }

  private static byte[] encodeMessage(Message message) {
    ByteBuf buffer = Unpooled.buffer();
    MessageCodec.encodeMessage(message, buffer);
    return ByteBufUtil.getBytes(buffer);
  }

  private static Message decodeMessage(byte[] bytes) {
    return MessageCodec.decodeMessage(Unpooled.wrappedBuffer(bytes));
  }

  @Test
  void everyMessageTypeSurvivesARoundTrip() {
    assertThat(Arrays.stream(Message.class.getDeclaredClasses()).filter(Class::isRecord))
        .allMatch(type -> SAMPLES.stream().anyMatch(type::isInstance));
    for (Message message : SAMPLES) {
      assertThat(decodeMessage(encodeMessage(message))).isEqualTo(message);
    }
  }

  @Test
  void mutatedMessagesDecodeOrFailWithAFormatError() {
    SplittableRandom random = new SplittableRandom(1);
    int rejectedCount = 0;
    for (int iteration = 0; iteration < 100_000; iteration++) {
      byte[] bytes = encodeMessage(SAMPLES.get(random.nextInt(SAMPLES.size())));
      for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      int length = random.nextBoolean() ? bytes.length : random.nextInt(bytes.length + 9);
      try {
        Message message = decodeMessage(Arrays.copyOf(bytes, length));
        assertThat(decodeMessage(encodeMessage(message))).isEqualTo(message);
      } catch (JournalFormatException expected) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(10_000, 90_000);
  }

  @Test
  void everyFlippedBitOfABatchIsDetected() {
    for (int bit = 0; bit < BATCH.getSizeBytes() * Byte.SIZE; bit++) {
      ByteBuffer bytes = ByteBuffer.allocate(1024).put(BATCH.getEncoding()).clear();
      bytes.array()[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(Batch.tryDecode(bytes)).isNull();
    }
  }

  @Test
  void namesAnUnsupportedVersion() {
    byte[] hello = encodeMessage(SAMPLES.getFirst());
    hello[4] = 9;
    assertThatThrownBy(() -> decodeMessage(hello)).hasMessageContaining("version=9");
  }

  @Test
  void refusesProtocolVersion3() {
    byte[] hello = encodeMessage(SAMPLES.getFirst());
    hello[4] = 3;
    assertThatThrownBy(() -> decodeMessage(hello))
        .hasMessageContaining("version=3, expectedVersion=4");
  }

  @Test
  void encodesTheHandshakeAndRestrictedReportsAsVersion4() {
    PeerReport report = READER_REPORT.restrictTo(MessageCodec.MIN_VERSION);
    String reportHex = "00036e7332" + "00" + "0000000000000001" + "0000";

    assertThat(encodeMessage(SAMPLES.getFirst())).startsWith(1, 0, 0, 0, 4);
    assertThat(encodeMessage(new Message.Version(5)))
        .isEqualTo(encodeMessage(new Message.Rejected(-5)));
    assertThat(encodeMessage(new Message.Publish(7, report)))
        .asHexString()
        .isEqualToIgnoringCase("32" + "0000000000000007" + reportHex);
    assertThat(encodeMessage(new Message.Published(7, 8, List.of(report))))
        .asHexString()
        .isEqualToIgnoringCase("33" + "0000000000000007" + "0000000000000008" + "0001" + reportHex);
  }
}
