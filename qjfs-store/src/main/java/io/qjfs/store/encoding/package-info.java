/** Bytes, names, hashes and primitive collections. */
@NullMarked
package io.qjfs.store.encoding;

import org.jspecify.annotations.NullMarked;
