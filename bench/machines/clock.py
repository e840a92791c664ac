"""Keeps a test machine's clock with another's, where there is no NTP. Latencies across machines are only as exact as that. See README.md."""

import argparse
import contextlib
import ctypes
import socket
import struct
import time

PORT = 9123
PROBES = 40
# The kernel slews by half a millisecond a second, so more than this is stepped.
MOST_SLEWED_S = 0.005


def serve(host: str) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as port:
        port.bind((host, PORT))
        while True:
            probe, sender = port.recvfrom(8)
            port.sendto(probe + struct.pack("d", time.time()), sender)


def measure(host: str) -> tuple[float, float] | None:
    """The quickest round trip, and how far it found the other clock ahead."""
    readings = []
    with socket.socket(type=socket.SOCK_DGRAM) as port:
        port.settimeout(0.05)
        for _ in range(PROBES):
            with contextlib.suppress(OSError):
                port.sendto(struct.pack("d", time.time()), (host, PORT))
                sent, theirs = struct.unpack("dd", port.recv(16))
                now = time.time()
                readings.append((now - sent, theirs - (sent + now) / 2))
    return min(readings, default=None)


def correct(ahead_s: float) -> None:
    if abs(ahead_s) > MOST_SLEWED_S:
        time.clock_settime(time.CLOCK_REALTIME, time.time() + ahead_s)
    elif ctypes.CDLL(None).adjtime(struct.pack("ll", 0, round(ahead_s * 1e6)), None):
        raise OSError("the clock cannot be slewed")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["serve", "watch", "follow"], help="`follow` sets this machine's clock, and `watch` only prints")
    parser.add_argument("host", help="the address to serve on, or that of the machine that serves")
    options = parser.parse_args()
    if options.role == "serve":
        serve(options.host)
    while True:
        if reading := measure(options.host):
            print(f"{time.time():.0f} round trip {1000 * reading[0]:.2f} ms, behind by {1000 * reading[1]:.2f} ms", flush=True)
            if options.role == "follow":
                correct(reading[1])
        time.sleep(5)


if __name__ == "__main__":
    main()
