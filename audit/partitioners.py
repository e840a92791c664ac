"""Rule 8 of docs/billing.md: the partition that each library gives a key."""

import zlib
from collections.abc import Callable

MASK = 0xFFFFFFFF


def _murmur2(key: bytes) -> int:
    factor, whole = 0x5BD1E995, len(key) // 4 * 4
    hashed = 0x9747B28C ^ len(key)
    for at in range(0, whole, 4):
        word = int.from_bytes(key[at : at + 4], "little") * factor & MASK
        hashed = (hashed * factor ^ (word ^ word >> 24) * factor) & MASK
    if key[whole:]:
        hashed = (hashed ^ int.from_bytes(key[whole:], "little")) * factor & MASK
    hashed = (hashed ^ hashed >> 13) * factor & MASK
    return (hashed ^ hashed >> 15) & 0x7FFFFFFF


def _fnv1a(key: bytes) -> int:
    """Sarama reads the hash as a signed number, and drops its sign."""
    hashed = 0x811C9DC5
    for byte in key:
        hashed = (hashed ^ byte) * 0x01000193 & MASK
    return min(hashed, 2**32 - hashed)


HASHES: dict[str, Callable[[bytes], int]] = {"murmur2": _murmur2, "crc32": zlib.crc32, "fnv1a": _fnv1a}


def own_partition(partitioner: str, key: str, partitions: int) -> int:
    return HASHES[partitioner](key.encode()) % partitions
