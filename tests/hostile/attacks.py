"""What a stranger can do to a listening socket. Each attack checks that it was not let in."""

import contextlib
import errno
import hashlib
import os
import random
import select
import socket
import struct
import subprocess
import uuid

from programs import PATIENCE_S, clean_environment

# The three messages of src/channel/handshake.hpp.
CHALLENGE_BYTES = 24
ANSWER_BYTES = 48
REFUSAL = bytes(32)


def is_local(address):
    return isinstance(address, str)


def call(address):
    caller = socket.socket(socket.AF_UNIX if is_local(address) else socket.AF_INET)
    # A reset leaves no port waiting to be used again, and these tests use many.
    caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    caller.connect(address)
    caller.settimeout(PATIENCE_S)
    return caller


def send_and_be_dropped(address, message, descriptors=()):
    heard = b""
    with call(address) as caller, contextlib.suppress(ConnectionError):
        try:
            socket.send_fds(caller, [message], descriptors)
        except PermissionError:
            assert descriptors
            caller.sendall(message)
        while part := caller.recv(4096):
            heard += part
    assert REFUSAL.startswith(heard[CHALLENGE_BYTES:]), f"{address!r} answered {heard!r}"


def scan(address):
    for _ in range(20):
        call(address).close()


def send_garbage(address):
    noise = random.Random(1)
    for message in (noise.randbytes(ANSWER_BYTES), noise.randbytes(30_000), bytes(1000),
                    b"\xff" * 1000, b"GET / HTTP/1.1\r\nHost: example.org\r\n\r\n" * 2):
        send_and_be_dropped(address, message)
    if is_local(address):
        with open(os.devnull) as null:
            send_and_be_dropped(address, bytes(ANSWER_BYTES), [null.fileno()] * 200)


def pass_a_lingering_socket(connection, flags=0):
    """Whoever discards it waits for as long as the returned listener stays open.

    The connection's other end must be paused, so that it is left with the last reference."""
    deaf = socket.create_server(("127.0.0.1", 0))
    with socket.create_connection(deaf.getsockname()) as lingering:
        lingering.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while True:
                lingering.send(bytes(1 << 16))
        lingering.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 3600))
        try:
            rights = (socket.SOL_SOCKET, socket.SCM_RIGHTS, struct.pack("i", lingering.fileno()))
            connection.sendmsg([b"h"], [rights], flags)
        except OSError as refusal:
            # Not every kernel has urgent bytes on local sockets.
            assert refusal.errno in (errno.EPERM, errno.EOPNOTSUPP), refusal
            lingering.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    return deaf


def start_handshakes(address):
    """Returns connections that have stopped at each point of the handshake."""
    callers = [call(address) for _ in range(1, ANSWER_BYTES)]
    for length, caller in enumerate(callers, 1):
        with contextlib.suppress(ConnectionError):
            caller.send(b"h" * length)
    return callers


def crowd(address):
    return [call(address) for _ in range(1000)]


def record(address, through_local_socket, start_caller):
    """Carries a real program's call to `address`. Returns what it sent, and whether its secret
    was recognised.

    start_caller takes the address that the program is to call, and returns the process."""
    with socket.socket(socket.AF_UNIX if through_local_socket else socket.AF_INET) as tap:
        tap.bind(f"\0relay-tap-{uuid.uuid4()}" if through_local_socket else ("127.0.0.1", 0))
        tap.listen()
        tap.settimeout(PATIENCE_S)
        with start_caller(tap.getsockname()) as process:
            try:
                sent, heard = b"", b""
                # In a crowd, a listener drops a slow caller without an answer, and it calls again.
                while len(heard) <= CHALLENGE_BYTES:
                    with tap.accept()[0] as near, call(address) as far:
                        sent, heard = carry(near, far)
            finally:
                process.kill()
    return sent, heard[CHALLENGE_BYTES:][:len(REFUSAL)] != REFUSAL


def sign(key, use, message):
    """As in src/channel/secret.cpp."""
    return hashlib.blake2b(message + use, key=key, digest_size=32).digest()


def key_of_run(secret, run):
    return sign(hashlib.blake2b(secret.encode(), digest_size=32).digest(), b"N",
                struct.pack("<Q", run))


def read(connection, count):
    """Fewer only if the connection ends."""
    heard = b""
    with contextlib.suppress(ConnectionError):
        while len(heard) < count and (part := connection.recv(count - len(heard))):
            heard += part
    return heard


def shake_hands(caller, key, purpose, callee_id):
    """Returns the transcript, what was sent, and the verdict."""
    request = os.urandom(16) + struct.pack("<QQ", purpose, callee_id)
    transcript = read(caller, CHALLENGE_BYTES) + request
    answer = (request + sign(key, b"D", transcript))[:ANSWER_BYTES]
    caller.sendall(answer)
    return transcript, answer, read(caller, len(REFUSAL))


def call_with_key(address, key, purpose, callee_id):
    """A genuine call. Returns what was sent, and whether it got in."""
    with call(address) as caller:
        transcript, answer, verdict = shake_hands(caller, key, purpose, callee_id)
        return answer, verdict == sign(key, b"A", transcript)


def carry(near, far):
    said = {near: b"", far: b""}
    with contextlib.suppress(ConnectionError):
        while True:
            ready = select.select([near, far], [], [], PATIENCE_S)[0]
            assert ready, "a call that should have been turned away is still open"
            part = ready[0].recv(4096)
            if not part:
                break
            said[ready[0]] += part
            (far if ready[0] is near else near).sendall(part)
    return said[near], said[far]


def start_quietly(command, **environment):
    return subprocess.Popen(command, env=clean_environment(**environment), stdin=subprocess.DEVNULL,
                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
