/** Resolves paths, and checks permissions and quotas along them. */
@NullMarked
package io.qjfs.namespace.access;

import org.jspecify.annotations.NullMarked;
