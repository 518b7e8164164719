/** Copies the namespace and the block index from a running server to a starting one. */
@NullMarked
package io.qjfs.server.copy;

import org.jspecify.annotations.NullMarked;
