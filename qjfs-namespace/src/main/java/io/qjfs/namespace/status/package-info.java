/** Methods that report the status of paths and of the cluster. */
@NullMarked
package io.qjfs.namespace.status;

import org.jspecify.annotations.NullMarked;
