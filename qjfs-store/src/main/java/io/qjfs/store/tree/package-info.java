/** The copy-on-write tree that holds the entries of one directory. */
@NullMarked
package io.qjfs.store.tree;

import org.jspecify.annotations.NullMarked;
