/** Deterministic simulation of the production state machines. */
@NullMarked
package io.qjfs.simulation;

import org.jspecify.annotations.NullMarked;
