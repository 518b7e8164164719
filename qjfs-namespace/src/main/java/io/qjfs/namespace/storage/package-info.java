/** Replicated records about storage nodes and replicas. */
@NullMarked
package io.qjfs.namespace.storage;

import org.jspecify.annotations.NullMarked;
