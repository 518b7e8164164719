/** Optional inode attributes: ACLs, extended attributes and quotas, and their encoding. */
@NullMarked
package io.qjfs.namespace.attribute;

import org.jspecify.annotations.NullMarked;
