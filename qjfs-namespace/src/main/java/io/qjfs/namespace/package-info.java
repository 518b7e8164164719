/** HDFS client methods as functions from a namespace view to a reply or an edit. */
@NullMarked
package io.qjfs.namespace;

import org.jspecify.annotations.NullMarked;
