/** Connects one loaded namespace to its ports and its journal. */
@NullMarked
package io.qjfs.server.service;

import org.jspecify.annotations.NullMarked;
