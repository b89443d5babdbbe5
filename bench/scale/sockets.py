"""Asks the kernel about this machine's TCP connections, as `ss` does. Machines may lack `ss`."""

import collections
import socket
import struct

Connection = collections.namedtuple("Connection", "queued_bytes moved_bytes")

# From linux/netlink.h, linux/inet_diag.h and linux/tcp.h.
NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
REQUEST_AND_DUMP = 0x301
INET_DIAG_INFO = 2
INET_DIAG_SKMEMINFO = 7
ESTABLISHED = 1 << 1
HEADER = struct.Struct("IHHII")
REQUEST = struct.Struct("BBBxI48x")
INODE = struct.Struct("68xI")
ATTRIBUTE = struct.Struct("HH")
RECEIVED_AND_UNSENT = struct.Struct("I16xI")
ACKED_AND_RECEIVED = struct.Struct("120xQQ")


def aligned(length):
    return (length + 3) & ~3


def messages():
    wanted = 1 << (INET_DIAG_INFO - 1) | 1 << (INET_DIAG_SKMEMINFO - 1)
    header = HEADER.pack(HEADER.size + REQUEST.size, SOCK_DIAG_BY_FAMILY, REQUEST_AND_DUMP, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(header + REQUEST.pack(socket.AF_INET, socket.IPPROTO_TCP, wanted, ESTABLISHED))
        while True:
            batch = memoryview(kernel.recv(1 << 16))
            while batch:
                length, kind, *_ = HEADER.unpack_from(batch)
                if kind != SOCK_DIAG_BY_FAMILY:
                    return
                yield batch[HEADER.size:length]
                batch = batch[aligned(length):]


def attributes(rest):
    found = {}
    while rest:
        length, kind = ATTRIBUTE.unpack_from(rest)
        found[kind] = rest[ATTRIBUTE.size:length]
        rest = rest[aligned(length):]
    return found


def connections_by_inode():
    connections = {}
    for message in messages():
        facts = attributes(message[INODE.size:])
        connections[INODE.unpack_from(message)[0]] = Connection(
            sum(RECEIVED_AND_UNSENT.unpack_from(facts[INET_DIAG_SKMEMINFO])),
            sum(ACKED_AND_RECEIVED.unpack_from(facts[INET_DIAG_INFO])))
    return connections
