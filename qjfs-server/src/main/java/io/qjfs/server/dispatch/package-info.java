/** The event loops' half of the request pipeline: routes, orders and answers client calls. */
@NullMarked
package io.qjfs.server.dispatch;

import org.jspecify.annotations.NullMarked;
