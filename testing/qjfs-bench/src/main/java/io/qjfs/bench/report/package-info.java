/** Output of results, latency timelines and plots. */
@NullMarked
package io.qjfs.bench.report;

import org.jspecify.annotations.NullMarked;
