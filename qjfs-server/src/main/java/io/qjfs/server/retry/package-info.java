/** The replicated retry table, which makes every change take effect exactly once. */
@NullMarked
package io.qjfs.server.retry;

import org.jspecify.annotations.NullMarked;
