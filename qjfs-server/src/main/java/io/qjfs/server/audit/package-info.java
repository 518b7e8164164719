/** The audit log of changes and denied calls. */
@NullMarked
package io.qjfs.server.audit;

import org.jspecify.annotations.NullMarked;
