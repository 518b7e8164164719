package io.qjfs.blocks.query;

/**
 * The locations of an incomplete block.
 *
 * @param nodeKeys responsive nodes first; empty if the read must fail
 * @param isTransient whether a report or the end of a recovery will soon provide locations
 */
public record OpenBlockHolders(long[] nodeKeys, boolean isTransient) {}
