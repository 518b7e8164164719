/** The optional agent that moves the service address of a lost machine to the active. */
@NullMarked
package io.qjfs.server.address;

import org.jspecify.annotations.NullMarked;
