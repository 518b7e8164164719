/** The cluster configuration file: one record per section. */
@NullMarked
package io.qjfs.common.config;

import org.jspecify.annotations.NullMarked;
