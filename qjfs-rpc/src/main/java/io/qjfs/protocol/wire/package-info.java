/** Protobuf encoding, frames and errors. */
@NullMarked
package io.qjfs.protocol.wire;

import org.jspecify.annotations.NullMarked;
