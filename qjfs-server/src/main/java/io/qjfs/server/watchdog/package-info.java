/** Child processes that end the connections of a killed or paused namespace server. */
@NullMarked
package io.qjfs.server.watchdog;

import org.jspecify.annotations.NullMarked;
