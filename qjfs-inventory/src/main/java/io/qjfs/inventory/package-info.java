/** The {@code qjfs inventory} command. See journal/inventory.md. */
@NullMarked
package io.qjfs.inventory;

import org.jspecify.annotations.NullMarked;
