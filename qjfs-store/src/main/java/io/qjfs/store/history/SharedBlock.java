package io.qjfs.store.history;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import org.jspecify.annotations.Nullable;

/** The current state of a block that a {@link FileImage} refers to. Mutable. */
public final class SharedBlock {
  /** The ordinals are stored. */
  public enum State {
    /** The file has the block. */
    LIVE,
    /** A truncation has removed the block from the file. */
    TRUNCATED,
    /** The file had the block when it was deleted. */
    DELETED
  }

  public final long id;
  public long generationStamp;
  public long length;
  public @Nullable BlockConstruction construction;
  public int referenceCount;
  public State state = State.LIVE;

  /** The last replication in the file. Zero while the block is {@link State#LIVE}. */
  public int replication;

  public SharedBlock(long id) {
    this.id = id;
  }

  /** Returns whether only snapshots keep the block. */
  public boolean isRetained() {
    return state != State.LIVE;
  }

  public boolean isRetainedIncomplete() {
    return isRetained() && construction != null;
  }

  /** Copies the stamp, the length and the construction of the block at {@code index}. */
  public void copyFrom(Inode file, int index) {
    generationStamp = file.getBlockGenerationStamp(index);
    length = file.getBlockLength(index);
    construction = index == file.getBlockCount() - 1 ? file.getConstruction() : null;
  }

  static SharedBlock readFrom(ByteReader input, long previousId, long blockCapacity) {
    var block = new SharedBlock(previousId + input.readSignedVarint());
    block.generationStamp = input.readVarint() + NamespaceView.INITIAL_GENERATION_STAMP;
    block.length = blockCapacity - input.readSignedVarint();
    block.construction = BlockConstruction.readOptional(input);
    block.referenceCount = input.readBoundedInt("referenceCount", Integer.MAX_VALUE);
    block.state = State.values()[input.readBoundedInt("state", State.DELETED.ordinal())];
    block.replication = input.readBoundedInt("replication", Character.MAX_VALUE);
    return block;
  }

  void writeTo(ByteWriter output, long previousId, long blockCapacity) {
    output.writeSignedVarint(id - previousId);
    output.writeVarint(generationStamp - NamespaceView.INITIAL_GENERATION_STAMP);
    output.writeSignedVarint(blockCapacity - length);
    BlockConstruction.writeOptional(construction, output);
    output.writeVarint(referenceCount);
    output.writeVarint(state.ordinal());
    output.writeVarint(replication);
  }
}
