/** Assignment of threads to CPUs. */
@NullMarked
package io.qjfs.common.placement;

import org.jspecify.annotations.NullMarked;
