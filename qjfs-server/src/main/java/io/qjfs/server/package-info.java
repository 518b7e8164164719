/** Server processes: request pipeline, retry table, roles, checkpoints and monitoring. */
@NullMarked
package io.qjfs.server;

import org.jspecify.annotations.NullMarked;
