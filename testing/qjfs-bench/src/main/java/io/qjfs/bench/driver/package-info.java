/** Sends operations at a given rate or concurrency, retries them and measures their latency. */
@NullMarked
package io.qjfs.bench.driver;

import org.jspecify.annotations.NullMarked;
