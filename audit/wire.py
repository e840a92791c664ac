"""Just enough of Kafka's protocol to say what no client will, and to see what none shows."""

import socket
import ssl
import struct

from .clients import LOGIN

EARLIEST, LATEST = -2, -1

_CRC_TABLE = list(range(256))
for _ in range(8):
    _CRC_TABLE = [crc >> 1 ^ 0x82F63B78 * (crc & 1) for crc in _CRC_TABLE]


class Connection:
    """To one node. On a secured cluster it logs in as the clients do."""

    def __init__(self, host, port, seconds=10):
        self.socket = socket.create_connection((host, port), timeout=seconds)
        if LOGIN:
            self.socket = ssl.create_default_context(cafile=LOGIN["ssl.ca.location"]).wrap_socket(self.socket, server_hostname=host)
        self.answers = self.socket.makefile("rb")
        if LOGIN:
            self.ask(17, 1, string("PLAIN"))
            self.ask(36, 0, blob(f"\0{LOGIN['sasl.username']}\0{LOGIN['sasl.password']}".encode()))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.answers.close()
        self.socket.close()

    def ask(self, api, version, body):
        """The answer, without its header."""
        self.socket.sendall(blob(struct.pack(">hhih", api, version, 0, -1) + body))
        return self.answers.read(*struct.unpack(">i", self.answers.read(4)))[4:]

    def produce(self, stream, partition, batches, acks=-1):
        """The error code, and the first offset."""
        topic = struct.pack(">i", 1) + string(stream)
        answer = self.ask(0, 7, struct.pack(">hhi", -1, acks, 10_000) + topic + struct.pack(">ii", 1, partition) + blob(batches))
        return struct.unpack_from(">hq", answer, len(topic) + 8)

    def offset(self, stream, partition, when):
        """The error code, and the offset at a time, or the EARLIEST or LATEST."""
        topic = struct.pack(">i", 1) + string(stream)
        answer = self.ask(2, 1, struct.pack(">i", -1) + topic + struct.pack(">iiq", 1, partition, when))
        return struct.unpack_from(">h8xq", answer, len(topic) + 8)

    def fetch(self, stream, partition, offset, most_bytes):
        """The error code, and the batches. It does not wait for any."""
        topic = struct.pack(">i", 1) + string(stream)
        answer = self.ask(1, 4, struct.pack(">iiiib", -1, 0, 1, most_bytes, 1) + topic + struct.pack(">iiqi", 1, partition, offset, most_bytes))
        before_records = struct.Struct(f">4x{len(topic)}x8xh16x8x")
        return *before_records.unpack_from(answer), answer[before_records.size :]


def string(text):
    return struct.pack(">h", len(text)) + text.encode()


def blob(data):
    return struct.pack(">i", len(data)) + data


def varint(number):
    rest, out = number << 1 ^ number >> 63, b""
    while rest > 127:
        rest, out = rest >> 7, out + bytes([rest & 127 | 128])
    return out + bytes([rest])


def record(number, value, key=None, time_delta=0, headers=()):
    def field(data):
        return varint(-1) if data is None else varint(len(data)) + data

    named = b"".join(field(name) + field(data) for name, data in headers)
    return field(b"\0" + varint(time_delta) + varint(number) + field(key) + field(value) + varint(len(headers)) + named)


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc = crc >> 8 ^ _CRC_TABLE[(crc ^ byte) & 255]
    return crc ^ 0xFFFFFFFF


def batch(payload, count, attributes=0, producer=-1, epoch=-1, sequence=-1, time=0, offset=0):
    """The payload is its records, compressed as the attributes say."""
    checked = struct.pack(">hiqqqhii", attributes, count - 1, time, time, producer, epoch, sequence, count) + payload
    return struct.pack(">qiibI", offset, 9 + len(checked), -1, 2, crc32c(checked)) + checked
