/** Erasure coding policies: their states, their inheritance and the methods of {@code hdfs ec}. */
@NullMarked
package io.qjfs.namespace.erasure;

import org.jspecify.annotations.NullMarked;
