/** Recorded calls, a sequential model of HDFS and a linearizability checker. Uses only the JDK. */
@NullMarked
package io.qjfs.faulttests.history;

import org.jspecify.annotations.NullMarked;
