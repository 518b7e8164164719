/** Writes the site's namespace as a cluster's initial checkpoint. */
@NullMarked
package io.qjfs.bench.generator;

import org.jspecify.annotations.NullMarked;
