/** The qjfs command, local cluster launcher and distribution. */
@NullMarked
package io.qjfs.cli;

import org.jspecify.annotations.NullMarked;
