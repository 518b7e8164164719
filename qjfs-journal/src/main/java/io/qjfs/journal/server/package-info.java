/** The journal server's state machine. It performs no I/O and runs on one thread. */
@NullMarked
package io.qjfs.journal.server;

import org.jspecify.annotations.NullMarked;
