/** Benchmark scenarios: faults and measurements on a running cluster. */
@NullMarked
package io.qjfs.bench.scenario;

import org.jspecify.annotations.NullMarked;
