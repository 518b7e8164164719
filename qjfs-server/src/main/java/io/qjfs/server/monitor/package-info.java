/** What operators observe: status page, metrics, failover readiness and the audit log. */
@NullMarked
package io.qjfs.server.monitor;

import org.jspecify.annotations.NullMarked;
