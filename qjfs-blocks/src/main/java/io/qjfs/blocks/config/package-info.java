/** Settings, identity and clock of the block layer. */
@NullMarked
package io.qjfs.blocks.config;

import org.jspecify.annotations.NullMarked;
