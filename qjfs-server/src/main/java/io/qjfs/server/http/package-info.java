/** A minimal HTTP server with the authentication of the client port. */
@NullMarked
package io.qjfs.server.http;

import org.jspecify.annotations.NullMarked;
