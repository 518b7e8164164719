/** Delegation tokens, kept as store records so that they survive a failover. */
@NullMarked
package io.qjfs.namespace.token;

import org.jspecify.annotations.NullMarked;
