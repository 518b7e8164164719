package io.qjfs.protocol.auth;

import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/**
 * What a call states about its origin.
 *
 * @param text Hadoop's caller context, which names a job or query. The client chooses it.
 * @param clientAddress the client for which a proxy user relays the call, otherwise null
 */
public record CallerContext(String text, @Nullable InetAddress clientAddress) {}
