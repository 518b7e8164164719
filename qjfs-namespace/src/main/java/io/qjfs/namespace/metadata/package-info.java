/** Methods for an inode's mode, ownership, ACL, extended attributes and quota. */
@NullMarked
package io.qjfs.namespace.metadata;

import org.jspecify.annotations.NullMarked;
