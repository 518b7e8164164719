/* LD_PRELOAD library that delays or fails disk calls. DiskFaults.java controls it through the
 * memory-mapped file $DISK_FAULTS_DIRECTORY/PID, so a call without a fault costs one load. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

/* The delay of a sync that waits until another delay is set. */
#define SYNC_BLOCKED (-1)

struct faults {
  int32_t sync_delay_micros;
  int32_t sync_errno;
  int32_t write_errno;
  uint32_t unreadable_inode;
};

static struct faults no_faults;
static volatile struct faults *faults = &no_faults;
static pthread_once_t map_once = PTHREAD_ONCE_INIT;

static void map_control_file(void) {
  const char *directory = getenv("DISK_FAULTS_DIRECTORY");
  if (directory == NULL) return;
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%d", directory, getpid());
  int fd = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (fd < 0) return;
  if (ftruncate(fd, sizeof(struct faults)) == 0) {
    void *address = mmap(NULL, sizeof(struct faults), PROT_READ, MAP_SHARED, fd, 0);
    if (address != MAP_FAILED) faults = address;
  }
  close(fd);
}

/* Each inject function returns the errno with which the call must fail, or 0. */
static int inject_sync_fault(int fd) {
  (void)fd;
  int32_t delay_micros = faults->sync_delay_micros;
  if (delay_micros > 0) usleep(delay_micros);
  while (faults->sync_delay_micros == SYNC_BLOCKED) usleep(1000);
  return faults->sync_errno;
}

static int inject_write_fault(int fd) {
  int error = faults->write_errno;
  struct stat status;
  return error != 0 && fd > STDERR_FILENO && fstat(fd, &status) == 0 && S_ISREG(status.st_mode)
             ? error
             : 0;
}

static int inject_read_fault(int fd, off64_t end_offset) {
  uint32_t inode = faults->unreadable_inode;
  struct stat status;
  return inode != 0 && end_offset > 4096 && fstat(fd, &status) == 0 &&
                 (uint32_t)status.st_ino == inode
             ? EIO
             : 0;
}

#define INJECT_PREAD_FAULT(fd) inject_read_fault(fd, offset + length)

#define INTERPOSE(type, name, inject, parameters, arguments) \
  type name parameters {                                     \
    static type(*original) parameters;                       \
    if (original == NULL) original = dlsym(RTLD_NEXT, #name); \
    pthread_once(&map_once, map_control_file);               \
    int error = inject(fd);                                  \
    if (error != 0) {                                        \
      errno = error;                                         \
      return -1;                                             \
    }                                                        \
    return original arguments;                               \
  }

INTERPOSE(int, fsync, inject_sync_fault, (int fd), (fd))
INTERPOSE(int, fdatasync, inject_sync_fault, (int fd), (fd))
INTERPOSE(ssize_t, write, inject_write_fault, (int fd, const void *data, size_t length),
          (fd, data, length))
INTERPOSE(ssize_t, writev, inject_write_fault, (int fd, const struct iovec *vectors, int count),
          (fd, vectors, count))
INTERPOSE(ssize_t, pwrite, inject_write_fault,
          (int fd, const void *data, size_t length, off_t offset), (fd, data, length, offset))
INTERPOSE(ssize_t, pwrite64, inject_write_fault,
          (int fd, const void *data, size_t length, off64_t offset), (fd, data, length, offset))
INTERPOSE(ssize_t, pread, INJECT_PREAD_FAULT, (int fd, void *data, size_t length, off_t offset),
          (fd, data, length, offset))
INTERPOSE(ssize_t, pread64, INJECT_PREAD_FAULT,
          (int fd, void *data, size_t length, off64_t offset), (fd, data, length, offset))
