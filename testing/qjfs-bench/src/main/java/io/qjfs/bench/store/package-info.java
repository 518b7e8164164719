/** In-process benchmark of the namespace store, without network, journal or block index. */
@NullMarked
package io.qjfs.bench.store;

import org.jspecify.annotations.NullMarked;
