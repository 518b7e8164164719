/** The check behind {@code hdfs fsck}. */
@NullMarked
package io.qjfs.namespace.fsck;

import org.jspecify.annotations.NullMarked;
