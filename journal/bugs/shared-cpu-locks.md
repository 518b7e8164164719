# Any local user could hold the locks of CPU placement

**Found by** a reviewing model, by reading. Such a user could confine a server's threads to a few CPUs.

**Cause.** The locks were on directories in sysfs, which everybody can open.

**Fix.** They are in a directory that only the server's user can open. If another user has created it first, no CPU is reserved or avoided.

**Test.** `LinuxCpuSystemTest.ignoresLocksThatOtherUsersCanTake`.

**Cost.** Processes of different users, or with different `/dev/shm`, no longer see each other's reservations.
