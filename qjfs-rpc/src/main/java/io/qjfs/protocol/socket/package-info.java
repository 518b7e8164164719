/** Non-blocking TCP sockets on Netty event loops, without the set-up cost of a Netty channel. */
@NullMarked
package io.qjfs.protocol.socket;

import org.jspecify.annotations.NullMarked;
