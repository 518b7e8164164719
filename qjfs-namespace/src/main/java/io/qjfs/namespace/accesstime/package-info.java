/** The updates of access times that follow reads. See journal/access-times.md. */
@NullMarked
package io.qjfs.namespace.accesstime;

import org.jspecify.annotations.NullMarked;
