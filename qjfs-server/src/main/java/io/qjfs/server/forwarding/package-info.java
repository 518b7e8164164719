/** Serves clients that reach a standby but not the active; see journal/forwarding.md. */
@NullMarked
package io.qjfs.server.forwarding;

import org.jspecify.annotations.NullMarked;
