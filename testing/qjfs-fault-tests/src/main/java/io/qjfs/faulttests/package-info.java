/** Fault injection, history recording and linearizability checking. */
@NullMarked
package io.qjfs.faulttests;

import org.jspecify.annotations.NullMarked;
