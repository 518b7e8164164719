/** Options, exit codes and output formats that commands share. */
@NullMarked
package io.qjfs.cli.support;

import org.jspecify.annotations.NullMarked;
