/** The RPC server: event loops, connections, handshakes and admission. */
@NullMarked
package io.qjfs.protocol.server;

import org.jspecify.annotations.NullMarked;
