/** Process, network and disk faults in a local cluster. */
@NullMarked
package io.qjfs.faulttests.faults;

import org.jspecify.annotations.NullMarked;
