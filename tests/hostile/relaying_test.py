"""A stranger takes a dead rank's port, and passes the survivors' calls on to a living rank."""

import contextlib
import os
import signal
import socket
import threading
import unittest

import attacks
import forgery
from programs import PATIENCE_S, launcher
from victims import VictimTest, listeners_of, wait_for_state

RANKS = 3
DEAD = 2
SURVIVORS = (0, 1)


def read(connection, count):
    """Fewer only if the connection ends."""
    heard = b""
    with contextlib.suppress(ConnectionError):
        while len(heard) < count and (part := connection.recv(count - len(heard))):
            heard += part
    return heard


class Usurper:
    """Has no secret. If a call goes beyond its handshake, it answers in the dead rank's name."""

    def __init__(self, address, living_address):
        self.verdicts = []
        self.overheard = []
        self._living_address = living_address
        self._door = socket.create_server(address)
        self._threads = [threading.Thread(target=self._take_calls)]
        self._threads[0].start()

    def close(self):
        with contextlib.suppress(OSError), self._door:
            self._door.shutdown(socket.SHUT_RDWR)
        for thread in self._threads:
            thread.join()

    def _take_calls(self):
        with contextlib.suppress(OSError):
            while True:
                thread = threading.Thread(target=self._relay, args=(self._door.accept()[0],))
                self._threads.append(thread)
                thread.start()

    def _relay(self, caller):
        caller.settimeout(PATIENCE_S)
        with caller, contextlib.suppress(OSError), attacks.call(self._living_address) as living:
            caller.sendall(read(living, attacks.CHALLENGE_BYTES))
            living.sendall(read(caller, attacks.ANSWER_BYTES))
            verdict = read(living, len(attacks.REFUSAL))
            if not verdict:
                return
            self.verdicts.append(verdict)
            caller.sendall(verdict)
            if hello := caller.recv(4096):
                self.overheard.append(hello)
                living.sendall(hello)
                self._forge(caller, read(living, forgery.HEADER_BYTES + 1))

    def _forge(self, caller, reply):
        """The living rank's reply, that it is not the one called, is one byte long."""
        if len(reply) > forgery.HEADER_BYTES:
            messages = forgery.ACCEPTED, forgery.FAREWELL
            caller.sendall(b"".join(forgery.frames(messages, forgery.seed_of(reply))))
            while caller.recv(4096):
                continue


class Relaying(VictimTest):
    def port_of(self, pid):
        return next(address for address in listeners_of([pid], 2) if not attacks.is_local(address))

    def test_a_dead_ranks_port_lets_nobody_speak_for_it(self):
        job = self.start([*launcher(RANKS, RANKS), *self.victim("epochs")])
        pids = job.pids(RANKS)
        job.wait_for("verified", RANKS)
        ports = {rank: self.port_of(pid) for rank, pid in pids.items()}

        # The pause stands in for a stranger who wins the race with the survivors' next calls.
        for rank in SURVIVORS:
            os.kill(pids[rank], signal.SIGSTOP)
            wait_for_state(pids[rank], "T")
        os.kill(pids[DEAD], signal.SIGKILL)
        wait_for_state(pids[DEAD], "")
        usurper = Usurper(ports[DEAD], ports[0])
        self.addCleanup(usurper.close)
        self.addCleanup(job.close)
        for rank in SURVIVORS:
            os.kill(pids[rank], signal.SIGCONT)

        # A victim that is told `done` with items missing ends at once, and says so.
        for failure in job.wait_for("failed", len(SURVIVORS)).values():
            self.assertTrue(failure.startswith(f"[{DEAD},] "), job.story())
        job.wait_for("verified", len(SURVIVORS), since=len(job.events))
        self.assert_ends_well(job, len(SURVIVORS))
        usurper.close()
        self.assertTrue(usurper.verdicts, "no call was relayed")
        self.assertEqual(usurper.overheard, [])


if __name__ == "__main__":
    unittest.main()
