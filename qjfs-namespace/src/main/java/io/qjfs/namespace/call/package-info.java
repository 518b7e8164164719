/** The kinds of client method, and the state with which a call runs. */
@NullMarked
package io.qjfs.namespace.call;

import org.jspecify.annotations.NullMarked;
