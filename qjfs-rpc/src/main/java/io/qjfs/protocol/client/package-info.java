/** Asynchronous, pipelining Hadoop RPC client with simple authentication, for load tools. */
@NullMarked
package io.qjfs.protocol.client;

import org.jspecify.annotations.NullMarked;
