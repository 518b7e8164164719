/** Commands that query and control a running cluster, and inspect its files. */
@NullMarked
package io.qjfs.cli.admin;

import org.jspecify.annotations.NullMarked;
