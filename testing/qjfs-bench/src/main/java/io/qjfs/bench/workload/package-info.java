/** The operations of the site workload and the checks of their answers. */
@NullMarked
package io.qjfs.bench.workload;

import org.jspecify.annotations.NullMarked;
