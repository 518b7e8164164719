/** Durations and failures of calls, related to the times of faults. */
@NullMarked
package io.qjfs.faulttests.timeline;

import org.jspecify.annotations.NullMarked;
