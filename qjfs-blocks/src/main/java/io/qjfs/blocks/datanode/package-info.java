/** The server side of the DataNode protocol. */
@NullMarked
package io.qjfs.blocks.datanode;

import org.jspecify.annotations.NullMarked;
