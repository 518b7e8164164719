/** Lets the next process of a namespace server take over this one's tables. */
@NullMarked
package io.qjfs.server.restart;

import org.jspecify.annotations.NullMarked;
