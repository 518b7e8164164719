/** Converts the saved image of an Apache HDFS NameNode into checkpoint chunks. */
@NullMarked
package io.qjfs.hdfsimport;

import org.jspecify.annotations.NullMarked;
