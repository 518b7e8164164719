/** Administration transport: JSON and byte streams over HTTP with mutual TLS. */
@NullMarked
package io.qjfs.common.admin;

import org.jspecify.annotations.NullMarked;
