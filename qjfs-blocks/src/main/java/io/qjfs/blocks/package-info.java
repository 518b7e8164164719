/** Block index, replica locations and storage node management. */
@NullMarked
package io.qjfs.blocks;

import org.jspecify.annotations.NullMarked;
