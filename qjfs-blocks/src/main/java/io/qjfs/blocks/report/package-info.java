/** Admits, orders and applies block reports. */
@NullMarked
package io.qjfs.blocks.report;

import org.jspecify.annotations.NullMarked;
