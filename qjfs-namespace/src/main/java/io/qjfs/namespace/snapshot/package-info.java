/** The methods that manage, list and compare snapshots. */
@NullMarked
package io.qjfs.namespace.snapshot;

import org.jspecify.annotations.NullMarked;
