// The roofline of the request path: a server that does nothing but receive and send the site's
// messages, under an open-loop load. See journal/request-path.md.
//
// cc -O2 -pthread bare_server.c -lm -o bare_server
// ./bare_server LOAD SERVER_THREADS DRIVER_THREADS CONFIRM_SERVERS SECONDS
//
// At LOAD 1, 10,000 connections send 87,000 calls/s and 4,000 send 40,000 reports/s. With
// CONFIRM_SERVERS 3, a call waits for a round trip to two of three processes; with 0, for nothing.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <math.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { REQUEST_BYTES = 256, CALL_REPLY_BYTES = 1024, REPORT_REPLY_BYTES = 32 };
enum { MAX_THREADS = 32, MAX_EVENTS = 64, MAX_WAITERS = 1 << 20, MAX_CONFIRM_SERVERS = 5 };
enum { BUCKET_NANOS = 10000, BUCKET_COUNT = 100000 };

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), exit(1)))

struct message {
  long due_nanos;
  long reply_bytes;
  char padding[REQUEST_BYTES - 2 * sizeof(long)];
};

struct traffic {
  double rate;
  int connection_count;
  int reply_bytes;
};

struct waiter {
  int socket;
  long due_nanos;
};

static struct sockaddr_in server_address, confirm_addresses[MAX_CONFIRM_SERVERS];
static int confirm_server_count;
static _Atomic long *histogram;

static long get_nanos(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

static int open_socket(void) {
  int descriptor = socket(AF_INET, SOCK_STREAM, 0), enabled = 1;
  CHECK(setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled) == 0);
  return descriptor;
}

static int open_listener(struct sockaddr_in *address) {
  *address = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof *address;
  int listener = open_socket();
  CHECK(bind(listener, (void *)address, length) == 0 && listen(listener, 65535) == 0);
  getsockname(listener, (void *)address, &length);
  return listener;
}

static int register_socket(int epoll, int socket) {
  struct epoll_event event = {EPOLLIN, {.fd = socket}};
  CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, socket, &event) == 0);
  return socket;
}

static int open_connection(int epoll, struct sockaddr_in *address) {
  int socket = open_socket();
  CHECK(connect(socket, (void *)address, sizeof *address) == 0);
  return register_socket(epoll, socket);
}

// Ends the process at the end of the stream, which follows the exit of the main process.
static long receive_bytes(int socket, void *buffer, size_t capacity) {
  long length = recv(socket, buffer, capacity, 0);
  if (length <= 0) _exit(0);
  return length;
}

static void send_reply(int socket, long due_nanos, long length) {
  long reply[CALL_REPLY_BYTES / sizeof(long)] = {due_nanos};
  send(socket, reply, length, 0);
}

// Returns whether the caller is a new process, which ends with its parent.
static int fork_process(void) {
  return fork() == 0 && prctl(PR_SET_PDEATHSIG, SIGKILL) == 0;
}

static void start_thread(void *(*function)(void *), void *argument) {
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, function, argument) == 0);
}

static void run_confirm_server(int listener) {
  int epoll = epoll_create1(0);
  register_socket(epoll, listener);
  for (struct epoll_event events[MAX_EVENTS];;) {
    for (int index = 0, count = epoll_wait(epoll, events, MAX_EVENTS, -1); index < count; index++) {
      long rounds[MAX_EVENTS];
      int socket = events[index].data.fd;
      if (socket == listener) register_socket(epoll, accept(listener, NULL, NULL));
      else send(socket, rounds, receive_bytes(socket, rounds, sizeof rounds), 0);
    }
  }
}

static void *run_server_loop(void *epoll_pointer) {
  int epoll = *(int *)epoll_pointer, confirm_sockets[MAX_CONFIRM_SERVERS], vote_count = 0;
  struct waiter *waiters = calloc(MAX_WAITERS, sizeof *waiters);
  long round = 0, answered_count = 0, round_end = 0, received_count = 0;
  for (int index = 0; index < confirm_server_count; index++)
    confirm_sockets[index] = open_connection(epoll, &confirm_addresses[index]);
  for (struct epoll_event events[MAX_EVENTS];;) {
    for (int index = 0, count = epoll_wait(epoll, events, MAX_EVENTS, -1); index < count; index++) {
      int socket = events[index].data.fd, is_confirm_socket = 0;
      for (int server = 0; server < confirm_server_count; server++)
        is_confirm_socket |= socket == confirm_sockets[server];
      if (is_confirm_socket) {
        long rounds[MAX_EVENTS], length = receive_bytes(socket, rounds, sizeof rounds);
        vote_count += rounds[length / sizeof(long) - 1] == round;
        continue;
      }
      struct message requests[MAX_EVENTS];
      long request_count = receive_bytes(socket, requests, sizeof requests) / REQUEST_BYTES;
      for (struct message *request = requests; request < requests + request_count; request++) {
        if (confirm_server_count > 0 && request->reply_bytes == CALL_REPLY_BYTES)
          waiters[received_count++ % MAX_WAITERS] = (struct waiter){socket, request->due_nanos};
        else send_reply(socket, request->due_nanos, request->reply_bytes);
      }
    }
    long confirmed_count = vote_count > confirm_server_count / 2 ? round_end : answered_count;
    if (confirmed_count == round_end && received_count > round_end) {
      round++, round_end = received_count, vote_count = 0;
      for (int server = 0; server < confirm_server_count; server++)
        send(confirm_sockets[server], &round, sizeof round, 0);
    }
    for (; answered_count < confirmed_count; answered_count++) {
      struct waiter waiter = waiters[answered_count % MAX_WAITERS];
      send_reply(waiter.socket, waiter.due_nanos, CALL_REPLY_BYTES);
    }
  }
}

static void *run_driver_loop(void *traffic_pointer) {
  struct traffic *traffic = traffic_pointer;
  int epoll = epoll_create1(0), *sockets = calloc(traffic->connection_count, sizeof(int));
  unsigned short random_state[3] = {0, gettid(), 0};
  prctl(PR_SET_TIMERSLACK, 1);
  for (int index = 0; index < traffic->connection_count; index++)
    sockets[index] = open_connection(epoll, &server_address);
  struct message request = {get_nanos(CLOCK_MONOTONIC) + 500000000, traffic->reply_bytes};
  for (struct epoll_event events[MAX_EVENTS];;) {
    long now_nanos = get_nanos(CLOCK_MONOTONIC);
    for (int count = 0; count < MAX_EVENTS && request.due_nanos <= now_nanos; count++) {
      send(sockets[nrand48(random_state) % traffic->connection_count], &request, REQUEST_BYTES, 0);
      request.due_nanos -= (long)(log(1 - erand48(random_state)) * 1e9 / traffic->rate);
    }
    struct timespec timeout = {0, fmax(0, request.due_nanos - get_nanos(CLOCK_MONOTONIC))};
    int count = epoll_pwait2(epoll, events, MAX_EVENTS, &timeout, NULL);
    for (int index = 0; index < count; index++) {
      long replies[8 * CALL_REPLY_BYTES / sizeof(long)];
      long length = receive_bytes(events[index].data.fd, replies, sizeof replies);
      if (traffic->reply_bytes != CALL_REPLY_BYTES) continue;
      for (long offset = 0; offset < length; offset += CALL_REPLY_BYTES) {
        size_t bucket = (get_nanos(CLOCK_MONOTONIC) - replies[offset / sizeof(long)]) / BUCKET_NANOS;
        histogram[bucket < BUCKET_COUNT ? bucket : BUCKET_COUNT - 1]++;
      }
    }
  }
}

static void start_driver(int thread_count, double rate, int connection_count, int reply_bytes) {
  if (!fork_process()) return;
  struct traffic traffic = {rate / thread_count, connection_count / thread_count, reply_bytes};
  for (int index = 1; index < thread_count; index++) start_thread(run_driver_loop, &traffic);
  run_driver_loop(&traffic);
}

static void *accept_connections(void *arguments) {
  int listener = ((int *)arguments)[0], thread_count = ((int *)arguments)[1], epolls[MAX_THREADS];
  for (int index = 0; index < thread_count; index++) {
    epolls[index] = epoll_create1(0);
    start_thread(run_server_loop, &epolls[index]);
  }
  for (int index = 0;; index++)
    register_socket(epolls[index % thread_count], accept(listener, NULL, NULL));
}

static double get_percentile_millis(long call_count, double fraction) {
  int bucket = 0;
  for (long count = 0; count < call_count * fraction; bucket++) count += histogram[bucket];
  return bucket * (BUCKET_NANOS / 1e6);
}

int main(int argument_count, char **arguments) {
  CHECK(argument_count == 6);
  double load = atof(arguments[1]);
  int thread_count = atoi(arguments[2]), driver_count = atoi(arguments[3]), seconds = atoi(arguments[5]);
  confirm_server_count = atoi(arguments[4]);
  CHECK(thread_count <= MAX_THREADS && confirm_server_count <= MAX_CONFIRM_SERVERS);
  struct rlimit limit;
  getrlimit(RLIMIT_NOFILE, &limit);
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){limit.rlim_max, limit.rlim_max});
  histogram = mmap(NULL, BUCKET_COUNT * sizeof(long), PROT_READ | PROT_WRITE,
                   MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  for (int index = 0; index < confirm_server_count; index++) {
    int listener = open_listener(&confirm_addresses[index]);
    if (fork_process()) run_confirm_server(listener);
  }
  int listener = open_listener(&server_address);
  start_driver(driver_count, 87000 * load, 10000 * fmin(1, load), CALL_REPLY_BYTES);
  start_driver((driver_count + 1) / 2, 40000 * load, 4000 * fmin(1, load), REPORT_REPLY_BYTES);
  start_thread(accept_connections, (int[]){listener, thread_count});
  sleep(2);
  for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) histogram[bucket] = 0;
  long start_cpu_nanos = get_nanos(CLOCK_PROCESS_CPUTIME_ID), call_count = 0;
  sleep(seconds);
  double cores = (get_nanos(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_nanos) / 1e9 / seconds;
  for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) call_count += histogram[bucket];
  printf("bare load %g threads %d confirm %d: %ld calls/s, %.2f cores, p50 %.2f p99 %.2f ms\n", load,
         thread_count, confirm_server_count, call_count / seconds, cores,
         get_percentile_millis(call_count, 0.5), get_percentile_millis(call_count, 0.99));
}
