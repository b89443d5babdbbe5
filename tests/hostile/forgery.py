"""Forges control messages of protocol RELAY008, which had only a seeded XXH3 to protect them."""

import ctypes
import struct

HEADER_BYTES = 24
WORD = 2**64

_xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
_xxh3.argtypes = ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64
_xxh3.restype = ctypes.c_uint64

# The farewell's gossip is calm, and has a million epochs done.
ACCEPTED = bytes([1])
_MILLION_DONE = bytes([1, 0xC0, 0x84, 0x3D])
FAREWELL = (bytes([7]) + _MILLION_DONE + bytes([1]) + bytes(15) + _MILLION_DONE
            + bytes([0, 0, 1, 0, 0]))


def checksum(message, seed):
    return _xxh3(message, len(message), seed % WORD)


def unmix(value):
    """Undoes the last steps of XXH3 on up to three bytes."""
    value ^= value >> 32
    value = value * pow(0x165667B19E3779F9, -1, WORD) % WORD
    value ^= (value >> 29) ^ (value >> 58)
    value = value * pow(0xC2B2AE3D27D4EB4F, -1, WORD) % WORD
    return value ^ (value >> 33)


def seed_of(frame):
    """Of a frame with a payload of one byte. XXH3 mixes that byte with its seed plus a constant."""
    byte = frame[HEADER_BYTES]
    spread = byte << 24 | byte << 16 | 1 << 8 | byte
    constant = unmix(checksum(bytes([byte]), 0)) ^ spread
    return (unmix(struct.unpack_from("<Q", frame)[0]) ^ spread) - constant


def frames(messages, seed):
    for number, message in enumerate(messages):
        header = struct.pack("<QIII", checksum(message, seed + number), len(message), 0, 0)
        yield header + struct.pack("<I", checksum(header, seed + number) % 2**32) + message
