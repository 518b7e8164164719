/** Requests and replies of the administration endpoints. */
@NullMarked
package io.qjfs.server.status;

import org.jspecify.annotations.NullMarked;
