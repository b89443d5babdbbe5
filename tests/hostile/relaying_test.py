"""A stranger takes the port of a dead rank or agent, and answers the survivors' calls."""

import contextlib
import ctypes
import itertools
import os
import signal
import socket
import struct
import threading
import unittest

import attacks
import forgery
from attacks import read
from programs import PATIENCE_S, launcher, new_job, program, reserve_port, skip_case
from victims import SECRET, VictimTest, as_node, listeners_of, wait_for_state

RANKS = 3
DEAD = 2
SURVIVORS = (0, 1)
TIMEOUT_S = 4
SYS_PIDFD_GETFD = 438


class Usurper:
    """Has no secret. `answer` gets each call, and may keep it for as long as the caller does."""

    def __init__(self, address, answer):
        self.calls = 0
        self._answer = answer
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
                thread = threading.Thread(target=self._take, args=(self._door.accept()[0],))
                self.calls += 1
                self._threads.append(thread)
                thread.start()

    def _take(self, caller):
        caller.settimeout(PATIENCE_S)
        with caller, contextlib.suppress(OSError):
            self._answer(caller)


class Relayer:
    """Passes calls on to each of the living in turn, and then speaks for the dead."""

    def __init__(self, living_addresses):
        self.verdicts = []
        self.overheard = []
        self._living_addresses = itertools.cycle(living_addresses)
        self._guesses = itertools.count()

    def __call__(self, caller):
        with attacks.call(next(self._living_addresses)) as living:
            challenge = read(living, attacks.CHALLENGE_BYTES)
            caller.sendall(challenge)
            answer = read(caller, attacks.ANSWER_BYTES)
            living.sendall(answer)
            verdict = read(living, len(attacks.REFUSAL))
            if not verdict:
                return
            self.verdicts.append(verdict)
            keys = forgery.keys_in_sight(challenge + answer[:32], verdict)
            caller.sendall(verdict)
            caller.sendall(forgery.seal(forgery.ACCEPTED, keys[next(self._guesses) % len(keys)]))
            if hello := caller.recv(4096):
                self.overheard.append(hello)


def pause(pids):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
        wait_for_state(pid, "T")


def resume(pids):
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def ports_of(pid, listener_count):
    return [address for address in listeners_of([pid], listener_count)
            if not attacks.is_local(address)]


class Usurping(VictimTest):
    def usurp(self, job, address, answer):
        usurper = Usurper(address, answer)
        self.addCleanup(usurper.close)
        self.addCleanup(job.close)
        return usurper

    def assert_survivors_go_on(self, job):
        # A victim that is told `done` with items missing ends at once, and says so.
        for failure in job.wait_for("failed", len(SURVIVORS)).values():
            self.assertTrue(failure.startswith(f"[{DEAD},] "), job.story())
        job.wait_for("verified", len(SURVIVORS), since=len(job.events))
        self.stop_file.touch()
        self.assertEqual(set(job.finish()[:len(SURVIVORS)]), {0}, job.story())
        self.assertEqual(len(job.details("finished")), len(SURVIVORS), job.story())


class DeadRank(Usurping):
    def test_its_port_lets_nobody_speak_for_it(self):
        job = self.start([*launcher(RANKS, RANKS), *self.victim("stop")])
        pids, agent = job.pids(RANKS), job.launchers[0].pid
        ports = {rank: ports_of(pid, 2)[0] for rank, pid in pids.items()}
        for pid in pids.values():
            wait_for_state(pid, "T")

        # The survivors are about to call for their links, and the news must not come first.
        pause([agent])
        os.kill(pids[DEAD], signal.SIGKILL)
        wait_for_state(pids[DEAD], "Z")
        relayer = Relayer(ports[rank] for rank in SURVIVORS)
        usurper = self.usurp(job, ports[DEAD], relayer)
        resume(pids[rank] for rank in SURVIVORS)
        job.wait_until(lambda: len(relayer.verdicts) >= 24 or relayer.overheard)
        resume([agent])

        self.assert_survivors_go_on(job)
        usurper.close()
        self.assertEqual(relayer.overheard, [])


class DeadAgent(Usurping):
    """Its connections are reset, as by a host that has restarted, so the others call it again.

    They can't sign, or no stranger could take those calls."""

    def setUp(self):
        super().setUp()
        port = reserve_port(self)
        self.job = self.start(
            *([program("hostile-no-signing"), *as_node(node, port, RANKS, 1),
               *self.victim("epochs")] for node in range(RANKS)),
            RELAY_SECRET=SECRET, RELAY_TIMEOUT_S=str(TIMEOUT_S), **new_job())
        self.job.wait_for("verified", RANKS)
        self.agents = [launcher.pid for launcher in self.job.launchers]
        self.living = [*ports_of(self.agents[0], 3), *ports_of(self.agents[1], 2),
                       *ports_of(self.job.pids(RANKS)[0], 2)]

    def make_it_reset(self, pid):
        process = os.pidfd_open(pid)
        self.addCleanup(os.close, process)
        for number in os.listdir(f"/proc/{pid}/fd"):
            if not os.readlink(f"/proc/{pid}/fd/{number}").startswith("socket:"):
                continue
            copy = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, process, int(number), 0)
            if copy < 0:
                skip_case(self, "this process may not take another's descriptors")
            with socket.socket(fileno=copy) as connection:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    def assert_named_despite(self, answer):
        [port] = ports_of(self.agents[DEAD], 2)
        # The pause stands in for a stranger who wins the race with the survivors' next calls.
        pause(self.agents)
        self.make_it_reset(self.agents[DEAD])
        self.job.launchers[DEAD].kill()
        self.job.launchers[DEAD].wait()
        usurper = self.usurp(self.job, port, answer)
        resume(self.agents[:DEAD])

        self.assert_survivors_go_on(self.job)
        usurper.close()
        self.assertGreater(usurper.calls, 0, "nobody called")
        # Nothing that the stranger did passed for an exit.
        self.assertNotIn("exited", "".join(self.job.details("failed").values()))

    def test_its_port_lets_nobody_speak_for_it(self):
        relayer = Relayer(self.living)
        self.assert_named_despite(relayer)
        self.assertGreaterEqual(len(relayer.verdicts), len(self.living), "too few were relayed")
        self.assertEqual(relayer.overheard, [])

    def test_a_silent_stranger_does_not_pass_for_a_pause(self):
        self.assert_named_despite(lambda caller: read(caller, 4096))

    def test_nor_does_one_who_begins_the_handshake(self):
        def begin(caller):
            with attacks.call(self.living[0]) as living:
                caller.sendall(read(living, attacks.CHALLENGE_BYTES))
            read(caller, 4096)

        self.assert_named_despite(begin)

    def test_one_who_hangs_up_does_not_pass_for_an_exit(self):
        self.assert_named_despite(lambda caller: caller.shutdown(socket.SHUT_WR))


if __name__ == "__main__":
    unittest.main()
