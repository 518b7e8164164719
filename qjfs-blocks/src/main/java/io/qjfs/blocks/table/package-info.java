/** The off-heap tables of rows and overflow records. */
@NullMarked
package io.qjfs.blocks.table;

import org.jspecify.annotations.NullMarked;
