/** The journal client's state machine: tailing, claim, recovery and writing. It performs no I/O. */
@NullMarked
package io.qjfs.journal.client;

import org.jspecify.annotations.NullMarked;
