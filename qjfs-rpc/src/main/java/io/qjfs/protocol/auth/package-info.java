/** Authenticates callers and resolves their groups. */
@NullMarked
package io.qjfs.protocol.auth;

import org.jspecify.annotations.NullMarked;
