/** Synthetic traffic with which a standby makes the JIT compiler compile its serving path. */
@NullMarked
package io.qjfs.server.warmup;

import org.jspecify.annotations.NullMarked;
