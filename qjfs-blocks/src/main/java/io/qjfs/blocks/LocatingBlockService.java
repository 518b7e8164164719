package io.qjfs.blocks;

import io.netty.buffer.ByteBuf;
import io.qjfs.blocks.health.BlockHealth;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.policy.PlacementHints;
import io.qjfs.blocks.policy.ReplicaPlacement;
import io.qjfs.blocks.query.BlockLocator;
import io.qjfs.common.StripeLayout;
import io.qjfs.protocol.wire.RemoteError;
import java.net.InetAddress;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The methods of {@link BlockService} that the locator or the placement answers alone. */
abstract class LocatingBlockService implements BlockService {
  abstract BlockLocator getLocator();

  abstract ReplicaPlacement getPlacement();

  @Override
  public boolean writeLocatedBlock(
      ByteBuf output,
      int fieldNumber,
      long blockId,
      long generationStamp,
      long length,
      long offset,
      InetAddress clientAddress) {
    return getLocator()
        .writeLocatedBlock(
            output, fieldNumber, blockId, generationStamp, length, offset, clientAddress);
  }

  @Override
  public boolean writeLocatedBlock(
      ByteBuf output,
      int fieldNumber,
      long blockId,
      long generationStamp,
      long length,
      long offset,
      long[] nodeKeys,
      StoredAddresses storedAddresses) {
    return getLocator()
        .writeLocatedBlock(
            output,
            fieldNumber,
            blockId,
            generationStamp,
            length,
            offset,
            nodeKeys,
            storedAddresses);
  }

  @Override
  public boolean writeLocatedGroup(
      ByteBuf output,
      int fieldNumber,
      long groupId,
      long generationStamp,
      long length,
      long offset) {
    return getLocator()
        .writeLocatedGroup(output, fieldNumber, groupId, generationStamp, length, offset);
  }

  @Override
  public boolean writeLocatedGroup(
      ByteBuf output,
      int fieldNumber,
      long groupId,
      long generationStamp,
      long length,
      long offset,
      long[] keysByIndex,
      StoredAddresses storedAddresses) {
    return getLocator()
        .writeLocatedGroup(
            output,
            fieldNumber,
            groupId,
            generationStamp,
            length,
            offset,
            keysByIndex,
            storedAddresses);
  }

  @Override
  public long[] chooseTargets(
      int additionalCount,
      long blockSize,
      InetAddress clientAddress,
      long[] excludedKeys,
      long[] chosenKeys,
      PlacementHints hints)
      throws RemoteError {
    return getPlacement()
        .chooseTargets(additionalCount, blockSize, clientAddress, excludedKeys, chosenKeys, hints);
  }

  @Override
  public long[] chooseGroupTargets(
      StripeLayout layout,
      long blockSize,
      InetAddress clientAddress,
      long[] excludedKeys,
      PlacementHints hints)
      throws RemoteError {
    return getPlacement().chooseGroupTargets(layout, blockSize, clientAddress, excludedKeys, hints);
  }

  @Override
  public boolean hasFinalizedReplica(long blockId, long generationStamp, long length) {
    return getLocator().hasFinalizedReplica(blockId, generationStamp, length);
  }

  @Override
  public long[] getReplicaNodeKeys(long blockId) {
    return getLocator().getReplicaNodeKeys(blockId);
  }

  @Override
  public long[] getSourceNodeKeys(long blockId) {
    return getLocator().getSourceNodeKeys(blockId);
  }

  @Override
  public boolean hasReportedBytes(long blockId) {
    return getLocator().hasReportedBytes(blockId);
  }

  @Override
  public boolean hasShorterReplica(long blockId) {
    return getLocator().hasShorterReplica(blockId);
  }

  @Override
  public boolean hasFailedAppend(long blockId) {
    return getLocator().hasFailedAppend(blockId);
  }

  @Override
  public boolean hasLostAppend(long blockId) {
    return getLocator().hasLostAppend(blockId);
  }

  @Override
  public long findMaxReplicaStamp(long blockId) {
    return getLocator().findMaxReplicaStamp(blockId);
  }

  @Override
  public BitSet findHealthyBlocks(long[] blockIds) {
    return getLocator().findHealthyBlocks(blockIds);
  }

  @Override
  public boolean isMissing(long blockId) {
    return getLocator().isMissing(blockId);
  }

  @Override
  public @Nullable BlockHealth findBlockHealth(long blockId) {
    return getLocator().findBlockHealth(blockId);
  }
}
