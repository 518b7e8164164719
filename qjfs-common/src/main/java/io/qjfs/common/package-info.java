/** Configuration, TLS, administration transport and native memory. */
@NullMarked
package io.qjfs.common;

import org.jspecify.annotations.NullMarked;
