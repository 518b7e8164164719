/** Encodes edits and applies them to the latest version. */
@NullMarked
package io.qjfs.store.edit;

import org.jspecify.annotations.NullMarked;
