/** Paces the updates of access times, and relays those of a standby to the active. */
@NullMarked
package io.qjfs.server.accesstime;

import org.jspecify.annotations.NullMarked;
