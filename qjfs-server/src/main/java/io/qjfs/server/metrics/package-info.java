/** Measures this server's calls and takeovers. */
@NullMarked
package io.qjfs.server.metrics;

import org.jspecify.annotations.NullMarked;
