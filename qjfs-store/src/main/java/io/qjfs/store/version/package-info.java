/** The latest and the published versions, and their readers. */
@NullMarked
package io.qjfs.store.version;

import org.jspecify.annotations.NullMarked;
