/** How complete the known locations are, and which blocks are unhealthy. */
@NullMarked
package io.qjfs.blocks.health;

import org.jspecify.annotations.NullMarked;
