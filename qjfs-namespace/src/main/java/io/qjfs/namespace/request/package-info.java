/** Request arguments, their limits, and the encoding of outcomes. */
@NullMarked
package io.qjfs.namespace.request;

import org.jspecify.annotations.NullMarked;
