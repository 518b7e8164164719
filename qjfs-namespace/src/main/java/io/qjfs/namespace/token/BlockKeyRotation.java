package io.qjfs.namespace.token;

import io.qjfs.blocks.token.BlockKeyRing;
import io.qjfs.namespace.call.BackgroundTask;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates and rolls the store record with the keys of block access tokens. */
public final class BlockKeyRotation implements BackgroundTask, Change {
  private static final RecordType RECORD_TYPE = RecordType.BLOCK_KEYS;
  private static final byte[] RECORD_KEY = {0};

  private final long intervalMillis;
  private final InstantSource clock;
  private final SecureRandom random = new SecureRandom();

  public BlockKeyRotation(long intervalMillis, InstantSource clock) {
    this.intervalMillis = intervalMillis;
    this.clock = clock;
  }

  public static @Nullable BlockKeyRing findKeys(NamespaceView view) {
    byte[] value = view.getRecord(RECORD_TYPE, RECORD_KEY);
    return value == null ? null : BlockKeyRing.parseBytes(value);
  }

  /** A roll time far in the future, from a wrong clock, must not suspend the rotation. */
  private boolean isRollDue(BlockKeyRing keys, long timeMillis) {
    return Math.abs(timeMillis - keys.rollMillis()) >= intervalMillis;
  }

  @Override
  public List<? extends Change> collectChanges(CallContext context, long elapsedMillis) {
    BlockKeyRing keys = findKeys(context.getView());
    return keys == null || isRollDue(keys, clock.millis()) ? List.of(this) : List.of();
  }

  /** Decides again, because the committed view may have lacked a roll. */
  @Override
  public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
    BlockKeyRing keys = findKeys(context.getView());
    if (keys == null) {
      putKeys(edit, BlockKeyRing.generateKeys(timeMillis, random));
    } else if (isRollDue(keys, timeMillis)) {
      putKeys(edit, keys.rollKeys(timeMillis, random));
    }
    return new byte[0];
  }

  private static void putKeys(EditBuilder edit, BlockKeyRing keys) {
    edit.putRecord(RECORD_TYPE, RECORD_KEY, keys.toBytes());
  }

  @Override
  public ChangeDescription getDescription() {
    return new ChangeDescription("block token keys");
  }
}
