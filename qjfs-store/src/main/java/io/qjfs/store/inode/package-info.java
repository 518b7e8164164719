/** The logical model: inodes, blocks, open files, their encodings and digests. */
@NullMarked
package io.qjfs.store.inode;

import org.jspecify.annotations.NullMarked;
