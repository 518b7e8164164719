/** Commands that write certificates and Hadoop configuration files. */
@NullMarked
package io.qjfs.cli.config;

import org.jspecify.annotations.NullMarked;
