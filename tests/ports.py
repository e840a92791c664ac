#!/usr/bin/env python3
"""Finds ports for the tests' clusters. As a script, `ports.py COUNT` prints the first of that many free ones."""

import contextlib
import os
import random
import socket
import sys
import time

BLOCK = 16
_claims = []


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
    """The first of some free ports, below the range that outgoing connections use.

    A killed node's port looks free until the node is back. So each block of ports is claimed until this process ends, by
    binding its first for UDP, as `free_ports` in crates/testbed does.
    """
    while True:
        first = random.SystemRandom().randrange(10_000, 32_000, BLOCK)
        with contextlib.suppress(OSError), contextlib.ExitStack() as claims:
            for port in range(first, first + count, BLOCK):
                claims.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("", port))
            if all(map(is_free, range(first, first + count))):
                _claims.append(claims.pop_all())
                return first


def keep_claims_for(caller):
    """Leaves a child behind that holds the claims until the process `caller` has ended."""
    if os.fork() == 0:
        os.closerange(0, 3)
        with contextlib.suppress(ProcessLookupError):
            while True:
                os.kill(caller, 0)
                time.sleep(0.2)
        os._exit(0)


if __name__ == "__main__":
    print(free_ports(int(sys.argv[1])), flush=True)
    keep_claims_for(os.getppid())
