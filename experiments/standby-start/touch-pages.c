// Measures the first touch of huge pages, and how late a sleeping thread wakes meanwhile.
// The second round reuses the pages of the first. Usage: touch-pages THREADS GIB
#define _GNU_SOURCE
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { HUGE_PAGE_BYTES = 2 << 20, MAX_SAMPLE_COUNT = 1 << 20, SLEEP_MICROS = 500 };

static char *memory;
static long size_bytes;
static atomic_long next_offset;
static double delays[MAX_SAMPLE_COUNT];

static double get_seconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static void *touch_pages(void *unused) {
  setpriority(PRIO_PROCESS, gettid(), 10);
  for (long offset; (offset = atomic_fetch_add(&next_offset, HUGE_PAGE_BYTES)) < size_bytes;) {
    for (long i = 0; i < HUGE_PAGE_BYTES; i += 4096) memory[offset + i] = 1;
  }
  return NULL;
}

static int compare_doubles(const void *first, const void *second) {
  return (*(double *)first > *(double *)second) - (*(double *)first < *(double *)second);
}

int main(int argc, char **argv) {
  if (argc != 3) return 2;
  int thread_count = atoi(argv[1]);
  size_bytes = atol(argv[2]) << 30;
  for (int round = 0; round < 2; round++) {
    memory = mmap(NULL, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise(memory, size_bytes, MADV_HUGEPAGE);
    next_offset = 0;
    double start_seconds = get_seconds();
    pthread_t threads[thread_count];
    for (int i = 0; i < thread_count; i++) pthread_create(&threads[i], NULL, touch_pages, NULL);
    int count = 0;
    do {
      double due_seconds = get_seconds() + SLEEP_MICROS / 1e6;
      usleep(SLEEP_MICROS);
      delays[count++] = get_seconds() - due_seconds;
    } while (next_offset < size_bytes && count < MAX_SAMPLE_COUNT);
    for (int i = 0; i < thread_count; i++) pthread_join(threads[i], NULL);
    double rate = size_bytes / (get_seconds() - start_seconds);
    qsort(delays, count, sizeof(double), compare_doubles);
    printf("%d threads, %s: %.1f GB/s, wake-up p99 %.1f ms, max %.1f\n", thread_count,
           round ? "reused" : "new", rate / 1e9, delays[count * 99 / 100] * 1e3,
           delays[count - 1] * 1e3);
    munmap(memory, size_bytes);
  }
}
