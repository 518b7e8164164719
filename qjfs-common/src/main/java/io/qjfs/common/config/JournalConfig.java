package io.qjfs.common.config;

import java.nio.file.Path;

/**
 * The {@code journal} section.
 *
 * @param markDirectory a directory on tmpfs for the marks by which a restarted journal server
 *     proves that its disk is current
 */
public record JournalConfig(@Default("/dev/shm/qjfs") Path markDirectory) {}
