/** An optional Hadoop failover proxy provider that does not wait for a frozen server's timeout. */
package io.qjfs.client;
