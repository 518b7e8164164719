/** Anonymous memory mappings on transparent huge pages, for the large off-heap tables. */
@NullMarked
package io.qjfs.common.memory;

import org.jspecify.annotations.NullMarked;
