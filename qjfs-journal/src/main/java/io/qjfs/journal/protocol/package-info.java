/** Messages and records that journal servers and clients exchange, and their encoding. */
@NullMarked
package io.qjfs.journal.protocol;

import org.jspecify.annotations.NullMarked;
