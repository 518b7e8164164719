/** Concurrent clients that record their calls and check them while they run. */
@NullMarked
package io.qjfs.faulttests.workload;

import org.jspecify.annotations.NullMarked;
