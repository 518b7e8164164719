#!/usr/bin/env python3
"""Prints when 10,000 idle connections end after a server receives a signal.

    taskset -c 4-7 experiments/close-time/measure_close_time.py PID CLIENT_PORT SIGKILL
"""
import os
import select
import signal
import socket
import sys
import time

CONNECTION_COUNT = 10_000

pid, port, signal_name = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
connections = [socket.create_connection(("127.0.0.1", port)) for _ in range(CONNECTION_COUNT)]
poller = select.epoll()
for connection in connections:
    poller.register(connection, select.EPOLLIN | select.EPOLLONESHOT)
if poller.poll(2):
    sys.exit("The server closed a connection before the signal")

start_seconds = time.monotonic()
os.kill(pid, signal.Signals[signal_name])
close_millis = []
while len(close_millis) < CONNECTION_COUNT:
    event_count = len(poller.poll())
    close_millis += [1e3 * (time.monotonic() - start_seconds)] * event_count
print(f"first={close_millis[0]:.0f} ms, last={close_millis[-1]:.0f} ms")
