/** Renewal, expiry and recovery of the leases on open files. */
@NullMarked
package io.qjfs.namespace.lease;

import org.jspecify.annotations.NullMarked;
