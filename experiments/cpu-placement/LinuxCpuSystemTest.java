package io.qjfs.common.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.ThreadScheduling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.BitSet;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinuxCpuSystemTest {
  @Test
  void locksCpuExclusively(@TempDir Path parentDirectory) {
    Path cpuDirectory = parentDirectory.resolve("locks");
    var holder = new LinuxCpuSystem(cpuDirectory);
    var contender = new LinuxCpuSystem(cpuDirectory);

    assertThat(contender.isLocked(0)).isFalse();
    assertThat(holder.tryLock(0)).isTrue();
    assertThat(holder.isLocked(0)).isTrue();
    assertThat(contender.tryLock(0)).isFalse();
    holder.unlock(0);
    assertThat(contender.isLocked(0)).isFalse();
  }

  @Test
  void ignoresLocksThatOtherUsersCanTake(@TempDir Path cpuDirectory) throws IOException {
    assertThat(new LinuxCpuSystem(cpuDirectory).tryLock(CpuSystem.PAUSE_LOCK_ID)).isTrue();
    Files.setPosixFilePermissions(cpuDirectory, PosixFilePermissions.fromString("rwxr-xr-x"));

    var system = new LinuxCpuSystem(cpuDirectory);
    assertThat(system.isLocked(CpuSystem.PAUSE_LOCK_ID)).isFalse();
    assertThat(system.tryLock(1)).isFalse();
  }

  @Test
  void recognizesAuxiliaryThreadWhateverItsName(@TempDir Path cpuDirectory) throws Exception {
    var system = new LinuxCpuSystem(cpuDirectory);
    var task =
        new FutureTask<>(() -> system.isAuxiliaryThread(ThreadScheduling.getCurrentThreadId()));
    ThreadScheduling.newAuxiliaryFactory("test").newThread(task).start();

    assertThat(task.get()).isTrue();
  }

  @Test
  void inspectsAndRestrictsThread(@TempDir Path cpuDirectory) throws Exception {
    var system = new LinuxCpuSystem(cpuDirectory);
    int cpu = system.getAllowedCpus().length() - 1;
    BitSet expectedCpus = new BitSet();
    expectedCpus.set(cpu);
    FutureTask<BitSet> task =
        new FutureTask<>(
            () -> {
              int threadId = ThreadScheduling.getCurrentThreadId();
              system.setAffinity(threadId, expectedCpus);
              // The kernel updates the running time at a context switch.
              Thread.sleep(1);
              assertThat(system.listThreadIds()).contains(threadId);
              assertThat(system.isAuxiliaryThread(threadId)).isTrue();
              assertThat(system.getThreadTimes(threadId).runningNanos()).isPositive();
              return ThreadScheduling.getAffinity(threadId);
            });
    ThreadScheduling.newBackgroundFactory("test").newThread(task).start();

    assertThat(task.get()).isEqualTo(expectedCpus);
    assertThat(system.isAuxiliaryThread(ThreadScheduling.getCurrentThreadId())).isFalse();
    assertThat(system.getCpuTimes().idleNanos()).containsKey(cpu);
  }
}
