/** Certificates and mutual TLS between the members of a cluster. */
@NullMarked
package io.qjfs.common.tls;

import org.jspecify.annotations.NullMarked;
