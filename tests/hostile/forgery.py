"""Writes control messages as src/channel/wire.hpp and message_mac.cpp do, with any key."""

import ctypes
import ctypes.util
import struct

import attacks

# Of Purpose in src/channel/callee.hpp.
FOR_LINK = 0
FOR_MESH = 2
FOR_ENROLMENT = 3

HEADER_BYTES = 36

_xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
_xxh3.argtypes = ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64
_xxh3.restype = ctypes.c_uint64
_sodium = ctypes.CDLL(ctypes.util.find_library("sodium"))


def callees_named(name):
    """Those that the owner of a local socket answers to. Any user can list these names."""
    own_id = int(name.rpartition("-")[2], 16)
    if not name.startswith("\0relay-agent-"):
        return [(FOR_LINK, own_id)]
    return [(FOR_MESH, own_id), (FOR_ENROLMENT, _xxh3(name[1:].encode(), len(name) - 1, 0))]


def encode(*fields):
    encoded = b""
    for field in fields:
        if isinstance(field, str):
            encoded += encode(len(field)) + field.encode()
            continue
        while field >= 0x80:
            encoded += bytes([field & 0x7F | 0x80])
            field >>= 7
        encoded += bytes([field])
    return encoded


# A process's answer to a call for a link.
ACCEPTED = encode(1)
# From a process with a serial that no launcher has given out.
ENROLMENT = encode(1, 1000, 1, "127.0.0.1", 1, 1000, False)


def introduction(agent_id, port):
    """Opens a connection between agents. One that is new is called back at its port."""
    return encode(agent_id, "127.0.0.1", port, 0)


def _tag(key, part, number, message):
    tag = ctypes.create_string_buffer(16)
    _sodium.crypto_aead_chacha20poly1305_ietf_encrypt(
        tag, None, None, ctypes.c_uint64(0), message, ctypes.c_uint64(len(message)), None,
        struct.pack("<IQ", part, number), key)
    return tag.raw


def seal(message, key, number=0):
    length = struct.pack("<I", len(message))
    return length + _tag(key, 0, number, length) + _tag(key, 1, number, message) + message


def keys_in_sight(transcript, verdict):
    """What someone who has seen a whole handshake, and lacks the secret, might try."""
    seen = [bytes(32), verdict, transcript[:32], transcript[-32:]]
    return seen + [attacks.sign(key, use, transcript) for key in seen for use in (b"d", b"a")]
