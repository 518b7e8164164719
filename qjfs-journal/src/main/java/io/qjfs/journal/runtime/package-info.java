/** Runs the journal's state machines on Netty, mutual TLS and real files. */
@NullMarked
package io.qjfs.journal.runtime;

import org.jspecify.annotations.NullMarked;
