/** Quorum journal: server, writer, recovery and tailer. */
@NullMarked
package io.qjfs.journal;

import org.jspecify.annotations.NullMarked;
