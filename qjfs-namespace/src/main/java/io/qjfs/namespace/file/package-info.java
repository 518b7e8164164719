/** Changes that create files and write their blocks. */
@NullMarked
package io.qjfs.namespace.file;

import org.jspecify.annotations.NullMarked;
