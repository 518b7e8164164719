/** Applies a backlog of edits faster, by compacting them and by using several threads. */
@NullMarked
package io.qjfs.store.replay;

import org.jspecify.annotations.NullMarked;
