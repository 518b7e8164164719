package io.qjfs.common.config;

/** A key whose value in the file differs from that of a running server. Values are abbreviated. */
public record ConfigChange(String key, String oldValue, String newValue, boolean needsRestart) {}
