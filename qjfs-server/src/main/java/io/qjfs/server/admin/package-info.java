/** Runs the commands that administer storage nodes and imports, away from the event loops. */
@NullMarked
package io.qjfs.server.admin;

import org.jspecify.annotations.NullMarked;
