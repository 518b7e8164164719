// Costs of the primitives of the request path; see journal/request-path.md.
// cc -O2 -pthread primitive_costs.c && ./a.out
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { CONNECTION_COUNT = 5000, REPEAT_COUNT = 50000, MESSAGE_BYTES = 300 };
static int clients[CONNECTION_COUNT], servers[CONNECTION_COUNT];

static double get_micros(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

#define MEASURE(name, statement)                                                         \
  {                                                                                      \
    double wall = get_micros(CLOCK_MONOTONIC), cpu = get_micros(CLOCK_THREAD_CPUTIME_ID); \
    for (int count = 0; count < REPEAT_COUNT; count++) statement;                        \
    printf("%s: wall %.2f us, cpu %.2f us\n", name,                                      \
           (get_micros(CLOCK_MONOTONIC) - wall) / REPEAT_COUNT,                          \
           (get_micros(CLOCK_THREAD_CPUTIME_ID) - cpu) / REPEAT_COUNT);                  \
  }

static void write_and_read(int output, int input) {
  char message[MESSAGE_BYTES] = {0};
  if (write(output, message, MESSAGE_BYTES) < 0 || read(input, message, MESSAGE_BYTES) < 0) abort();
}

static void use_connection(int index) { write_and_read(clients[index], servers[index]); }

static void pin_thread(int cpu) {
  cpu_set_t cpus = {{1ul << cpu}};
  sched_setaffinity(0, sizeof cpus, &cpus);
}

static void *run_echo(void *unused) {
  char message[MESSAGE_BYTES];
  pin_thread(2);
  if (read(servers[0], message, MESSAGE_BYTES) < 0) abort();
  for (;;) write_and_read(servers[0], servers[0]);
}

int main(void) {
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  int listener = socket(AF_INET, SOCK_STREAM, 0), enabled = 1, epoll = epoll_create1(0);
  if (bind(listener, (void *)&address, length) || listen(listener, 16)) abort();
  getsockname(listener, (void *)&address, &length);
  for (int index = 0; index < CONNECTION_COUNT; index++) {
    clients[index] = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(clients[index], IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
    if (connect(clients[index], (void *)&address, length)) abort();
    servers[index] = accept(listener, NULL, NULL);
  }
  pin_thread(1);
  size_t slot_count = 1 << 27;
  volatile size_t *slots = aligned_alloc(1 << 21, slot_count * sizeof *slots), slot = 0;
  madvise((void *)slots, slot_count * sizeof *slots, MADV_HUGEPAGE);
  for (size_t index = 0; index < slot_count; index++) slots[index] = (index * 1664525 + 1) % slot_count;
  struct epoll_event event;
  MEASURE("dependent load in 1 GiB", slot = slots[slot]);
  MEASURE("empty epoll_wait", epoll_wait(epoll, &event, 1, 0));
  MEASURE("write and read, one connection", use_connection(0));
  MEASURE("write and read, random connection", use_connection(rand() % CONNECTION_COUNT));
  pthread_t thread;
  pthread_create(&thread, NULL, run_echo, NULL);
  MEASURE("round trip to a sleeping thread", write_and_read(clients[0], clients[0]));
}
