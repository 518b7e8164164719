/** The entry point with every command of the installed package. */
@NullMarked
package io.qjfs.distribution;

import org.jspecify.annotations.NullMarked;
