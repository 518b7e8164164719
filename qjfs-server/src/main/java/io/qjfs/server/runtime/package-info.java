/** Settings, threads, ports and fatal errors of a server process. */
@NullMarked
package io.qjfs.server.runtime;

import org.jspecify.annotations.NullMarked;
