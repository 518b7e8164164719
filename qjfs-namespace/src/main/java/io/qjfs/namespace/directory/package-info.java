/** Changes that add, move and remove directory entries. */
@NullMarked
package io.qjfs.namespace.directory;

import org.jspecify.annotations.NullMarked;
