/** Hadoop RPC on Netty: framing and authentication. */
@NullMarked
package io.qjfs.protocol;

import org.jspecify.annotations.NullMarked;
