/** Decides whether a server is ready to take over, and when an active hands over by itself. */
@NullMarked
package io.qjfs.server.failover;

import org.jspecify.annotations.NullMarked;
