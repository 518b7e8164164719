/** Control of a local cluster through its launcher, for tools and tests. */
@NullMarked
package io.qjfs.harness;

import org.jspecify.annotations.NullMarked;
