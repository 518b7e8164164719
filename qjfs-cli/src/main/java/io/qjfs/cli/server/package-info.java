/** Commands that prepare data directories and run servers. */
@NullMarked
package io.qjfs.cli.server;

import org.jspecify.annotations.NullMarked;
