/** Namespace generator, load generator and benchmark scenarios. */
@NullMarked
package io.qjfs.bench;

import org.jspecify.annotations.NullMarked;
