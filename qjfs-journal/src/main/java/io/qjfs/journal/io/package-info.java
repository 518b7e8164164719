/** The clock, network and disk that the state machines receive from a runtime or a simulation. */
@NullMarked
package io.qjfs.journal.io;

import org.jspecify.annotations.NullMarked;
