package io.qjfs.journal.protocol;

import io.netty.buffer.ByteBuf;
import io.qjfs.common.Epochs;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * What has replaced data that absent servers may still hold. Claims collect it from the promises,
 * and writers store it on every server.
 *
 * @param incarnations those above 0 that were promised or superseded; see {@link
 *     io.qjfs.journal.Lineage}
 * @param admissions each server's latest admission, by ID; a disk with an earlier one was replaced
 * @param upgradeNonce identifies a journal whose ID has the nonce 0; in a log, 0 until it holds the
 *     epoch-start record of a writer with that nonce.
 * @param membership the newest member list, or {@link Membership#NONE}
 */
public record Supersessions(
    List<Long> incarnations,
    Map<String, Admission> admissions,
    long upgradeNonce,
    Membership membership) {
  public static final Supersessions NONE = new Supersessions(List.of(), Map.of());

  /** Precedes the upgrade nonce instead of a server ID. */
  private static final String NONCE_KEY = "";

  /** Precedes the member list, and is no valid server ID. */
  private static final String MEMBERSHIP_KEY = "*";

  /** The status of release 0.3.0 has no member list. */
  public Supersessions {
    membership = Objects.requireNonNullElse(membership, Membership.NONE);
  }

  public Supersessions(List<Long> incarnations, Map<String, Admission> admissions) {
    this(incarnations, admissions, 0, Membership.NONE);
  }

  public Supersessions withUpgradeNonce(long nonce) {
    return new Supersessions(incarnations, admissions, nonce, membership);
  }

  public Supersessions withMembership(Membership newMembership) {
    return new Supersessions(incarnations, admissions, upgradeNonce, newMembership);
  }

  public Admission getAdmission(String serverId) {
    return admissions.getOrDefault(serverId, Admission.NONE);
  }

  /** Returns whether a writer of {@code epoch} would roll back a log that it knows nothing of. */
  public boolean omitsIncarnation(long logIncarnation, long epoch) {
    return logIncarnation > 0
        && logIncarnation < Epochs.getIncarnation(epoch)
        && !incarnations.contains(logIncarnation);
  }

  public Supersessions withIncarnation(long incarnation) {
    return incarnation == 0 ? this : mergeWith(new Supersessions(List.of(incarnation), Map.of()));
  }

  public Supersessions withAdmission(String serverId, Admission admission) {
    return mergeWith(new Supersessions(List.of(), Map.of(serverId, admission)));
  }

  /** Returns the incarnations of both, the later admissions and member list, and this nonce. */
  public Supersessions mergeWith(Supersessions other) {
    Map<String, Admission> merged = new TreeMap<>(admissions);
    other.admissions.forEach(
        (id, admission) -> merged.merge(id, admission, BinaryOperator.maxBy(Admission::compareTo)));
    return new Supersessions(
        Stream.concat(incarnations.stream(), other.incarnations.stream()).distinct().toList(),
        Collections.unmodifiableMap(merged),
        upgradeNonce,
        membership.selectNewer(other.membership));
  }

  /** Writes the last field of a message or file. {@link #NONE} occupies no byte. */
  public void encode(ByteBuf output) {
    if (equals(NONE)) {
      return;
    }
    output.writeShort(incarnations.size());
    incarnations.forEach(output::writeLong);
    if (upgradeNonce != 0) {
      MessageCodec.writeString(output, NONCE_KEY);
      output.writeLong(upgradeNonce);
    }
    if (membership.isJournaled()) {
      MessageCodec.writeString(output, MEMBERSHIP_KEY);
      membership.encode(output);
    }
    admissions.forEach(
        (serverId, admission) -> {
          MessageCodec.writeString(output, serverId);
          output.writeLong(admission.epoch()).writeLong(admission.sequence());
        });
  }

  /** Reads what {@link #encode} wrote. */
  public static Supersessions decode(ByteBuf input) {
    if (!input.isReadable()) {
      return NONE;
    }
    List<Long> incarnations = MessageCodec.readList(input, ByteBuf::readLong);
    Map<String, Admission> admissions = new TreeMap<>();
    long upgradeNonce = 0;
    Membership membership = Membership.NONE;
    while (input.isReadable()) {
      String key = MessageCodec.readString(input);
      if (key.equals(NONCE_KEY)) {
        upgradeNonce = input.readLong();
      } else if (key.equals(MEMBERSHIP_KEY)) {
        membership = Membership.decode(input);
      } else {
        admissions.put(key, new Admission(input.readLong(), input.readLong()));
      }
    }
    return new Supersessions(
        incarnations, Collections.unmodifiableMap(admissions), upgradeNonce, membership);
  }
}
