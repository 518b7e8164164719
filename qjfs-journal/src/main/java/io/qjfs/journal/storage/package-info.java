/** The files of a journal server. These classes block, and run on its disk executors. */
@NullMarked
package io.qjfs.journal.storage;

import org.jspecify.annotations.NullMarked;
