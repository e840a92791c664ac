"""Keeps the senders' clocks with the judge's, where nothing else does. A sender whose clock is behind makes its charges look late."""

import socket
import struct
import time

ROUND_SECONDS = 3
QUESTIONS = 20


def tell_time(port):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as server:
        server.bind(("0.0.0.0", port))
        while True:
            asked_ns, asker = server.recvfrom(8)
            server.sendto(asked_ns + struct.pack("q", time.time_ns()), asker)


def measure(client, judge):
    """Gives a round trip, and by how much the judge's clock is ahead if both ways took as long."""
    client.sendto(struct.pack("q", time.time_ns()), judge)
    asked_ns, told_ns = struct.unpack("qq", client.recv(16))
    now_ns = time.time_ns()
    return now_ns - asked_ns, told_ns - (asked_ns + now_ns) // 2


def follow(judge, path, may_set):
    """Logs how far this clock is behind the judge's, and if it `may_set` the clock, corrects that."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client, open(path, "w", buffering=1) as log:
        client.settimeout(1)
        while True:
            try:
                trip_ns, behind_ns = min(measure(client, judge) for _ in range(QUESTIONS))
            except OSError:
                continue
            print(f"{time.time():.0f} behind by {behind_ns / 1e6:.2f} ms, in a round trip of {trip_ns / 1e6:.2f}", file=log)
            if may_set:
                time.clock_settime_ns(time.CLOCK_REALTIME, time.time_ns() + behind_ns)
            time.sleep(ROUND_SECONDS)
