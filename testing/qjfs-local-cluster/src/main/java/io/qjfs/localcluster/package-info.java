/** The launcher of a cluster whose nodes are background processes on one machine. */
@NullMarked
package io.qjfs.localcluster;

import org.jspecify.annotations.NullMarked;
