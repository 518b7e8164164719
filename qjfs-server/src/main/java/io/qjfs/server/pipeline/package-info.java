/** The request pipeline: I/O-free state machines between client connections and the journal. */
@NullMarked
package io.qjfs.server.pipeline;

import org.jspecify.annotations.NullMarked;
