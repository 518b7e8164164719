package io.qjfs.bench.report;

import java.math.BigDecimal;
import java.util.Map;

/**
 * The latencies and the mean resource use in one phase of a failover.
 *
 * @param processes by namespace server ID, and by role for the other processes
 * @param loopbackMegabytesPerSecond all traffic between the machine's processes
 * @param idleCores includes {@code diskWaitCores}, which were idle while a thread awaited the disk
 * @param stealCores time that the host gave to other virtual machines
 */
public record Phase(
    String name,
    BigDecimal seconds,
    BigDecimal readP50Ms,
    BigDecimal readP99Ms,
    BigDecimal changeP99Ms,
    BigDecimal driverDelayP99Ms,
    BigDecimal stallMs,
    Map<String, ProcessUse> processes,
    BigDecimal loopbackMegabytesPerSecond,
    BigDecimal idleCores,
    BigDecimal diskWaitCores,
    BigDecimal stealCores) {
  /**
   * The use of one process, or of all processes of a role.
   *
   * @param kernelCores mostly sending and receiving
   * @param runQueueThreads threads that waited for a CPU, except those that ended in the phase
   * @param diskMegabytesPerSecond read and written
   * @param threadCores the busy threads, by name without its number
   */
  public record ProcessUse(
      BigDecimal userCores,
      BigDecimal kernelCores,
      BigDecimal runQueueThreads,
      BigDecimal diskMegabytesPerSecond,
      Map<String, BigDecimal> threadCores) {}
}
