// Usage: sync_latency buffered|direct|dsync FILL_KIB
// Three threads append 2,000-byte records durably to preallocated files, as three journal servers on
// one disk do. A fourth appends and syncs FILL_KIB at a time, at 20 MB/s, as the zero fill does.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { RECORD_COUNT = 6000, RECORD_BYTES = 2000, THREAD_COUNT = 3 };
static char buffer[1 << 20] __attribute__((aligned(4096)));
static long latencies[THREAD_COUNT * RECORD_COUNT], cpu_micros;
static int flags, descriptors[THREAD_COUNT];

static long get_micros(int clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

static int create_file(void) { return open(".", O_TMPFILE | O_RDWR | flags, 0600); }

static void *append_records(void *argument) {
  int descriptor = descriptors[(long)argument];
  for (long index = 0; index < RECORD_COUNT; index++) {
    long start_micros = get_micros(CLOCK_MONOTONIC), start = index * RECORD_BYTES, end = start + RECORD_BYTES;
    if (flags) start &= -4096, end = (end + 4095) & -4096;
    if (pwrite(descriptor, buffer, end - start, start) < 0) abort();
    if (!(flags & O_DSYNC)) fdatasync(descriptor);
    latencies[(long)argument * RECORD_COUNT + index] = get_micros(CLOCK_MONOTONIC) - start_micros;
  }
  cpu_micros = get_micros(CLOCK_THREAD_CPUTIME_ID) / RECORD_COUNT;
  return NULL;
}

static void *fill_file(void *argument) {
  for (int descriptor = create_file(); write(descriptor, buffer, (long)argument) > 0; usleep((long)argument / 20)) {
    fdatasync(descriptor);
  }
  return NULL;
}

static int compare_longs(const void *left, const void *right) { return *(long *)left - *(long *)right; }

int main(int argc, char **argv) {
  flags = !strcmp(argv[1], "direct") ? O_DIRECT : !strcmp(argv[1], "dsync") ? O_DIRECT | O_DSYNC : 0;
  memset(buffer, 1, sizeof buffer);
  for (int index = 0; index < THREAD_COUNT; index++) {
    descriptors[index] = create_file();
    for (int step = 0; step < 64; step++) if (write(descriptors[index], buffer, 256 << 10) < 0) abort();
    fsync(descriptors[index]);
  }
  pthread_t threads[THREAD_COUNT + 1];
  pthread_create(&threads[THREAD_COUNT], NULL, fill_file, (void *)(atol(argv[2]) << 10));
  for (long index = 0; index < THREAD_COUNT; index++) pthread_create(&threads[index], NULL, append_records, (void *)index);
  for (int index = 0; index < THREAD_COUNT; index++) pthread_join(threads[index], NULL);
  int count = THREAD_COUNT * RECORD_COUNT;
  qsort(latencies, count, sizeof(long), compare_longs);
  printf("%s fill=%s KiB: p50=%ld p99=%ld p99.9=%ld cpu=%ld us\n", argv[1], argv[2], latencies[count / 2],
         latencies[count * 99 / 100], latencies[count * 999 / 1000], cpu_micros);
}
