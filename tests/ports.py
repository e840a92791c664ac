#!/usr/bin/env python3
"""Finds ports for the tests' clusters. As a script, `ports.py COUNT` prints the first of that many free ones."""

import random
import socket
import sys


def is_free(port):
    """Whether nothing listens on the port, at any address.

    The probe does not listen itself. A child that another thread spawns holds a copy of it until its exec, and a copy that
    listened would keep the port from the process that it was meant for.
    """
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("", port))
        except OSError:
            return False
    return True


def free_ports(count):
    """The first of some free ports, below the range that outgoing connections use."""
    while True:
        first = random.randrange(10_000, 32_000)
        if all(map(is_free, range(first, first + count))):
            return first


if __name__ == "__main__":
    print(free_ports(int(sys.argv[1])))
