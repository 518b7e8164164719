/** The benchmark site's namespace and replica placement, as pure functions of scale and seed. */
@NullMarked
package io.qjfs.storagesim.site;

import org.jspecify.annotations.NullMarked;
