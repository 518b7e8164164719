/** The promises P1 to P6, checked at every step that can affect them. */
@NullMarked
package io.qjfs.simulation.invariant;

import org.jspecify.annotations.NullMarked;
