/** Admits changes against the server's memory limit. */
@NullMarked
package io.qjfs.namespace.memory;

import org.jspecify.annotations.NullMarked;
