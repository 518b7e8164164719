/** The import-hdfs command. */
@NullMarked
package io.qjfs.hdfsimport.command;

import org.jspecify.annotations.NullMarked;
