/** Traversals of subtrees in slices of bounded work. */
@NullMarked
package io.qjfs.namespace.subtree;

import org.jspecify.annotations.NullMarked;
