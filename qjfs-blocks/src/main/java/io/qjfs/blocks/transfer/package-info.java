/** The client side of a DataNode's data transfer protocol, as far as verifying a replica needs. */
@NullMarked
package io.qjfs.blocks.transfer;

import org.jspecify.annotations.NullMarked;
