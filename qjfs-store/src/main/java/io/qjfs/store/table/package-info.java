/** The tables of directories and open files. */
@NullMarked
package io.qjfs.store.table;

import org.jspecify.annotations.NullMarked;
