/** Derives the cluster's health, warnings and failover history from every server's status. */
@NullMarked
package io.qjfs.server.report;

import org.jspecify.annotations.NullMarked;
