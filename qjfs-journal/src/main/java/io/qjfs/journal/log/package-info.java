/**
 * A journal server's log as its state machine sees it: in-memory state, with disk operations that
 * are submitted to other executors and complete as events.
 */
@NullMarked
package io.qjfs.journal.log;

import org.jspecify.annotations.NullMarked;
