/** Random fault schedules. */
@NullMarked
package io.qjfs.simulation.fault;

import org.jspecify.annotations.NullMarked;
