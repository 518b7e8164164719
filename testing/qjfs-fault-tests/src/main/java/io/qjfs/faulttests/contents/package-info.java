/** Writers and readers of file data on DataNodes, and the check of what they read. */
@NullMarked
package io.qjfs.faulttests.contents;

import org.jspecify.annotations.NullMarked;
