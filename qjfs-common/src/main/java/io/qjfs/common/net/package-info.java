/** Event loops and socket channels on Linux epoll. */
@NullMarked
package io.qjfs.common.net;

import org.jspecify.annotations.NullMarked;
