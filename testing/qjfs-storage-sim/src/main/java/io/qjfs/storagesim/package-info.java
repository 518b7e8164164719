/** Simulated storage nodes and the seeded site model. */
@NullMarked
package io.qjfs.storagesim;

import org.jspecify.annotations.NullMarked;
