"""Strangers at every listening socket of a job leave it unharmed, whatever it is doing."""

import concurrent.futures
import contextlib
import os
import resource
import signal
import socket
import unittest
from pathlib import Path

import attacks
import forgery
from programs import PATIENCE_S, is_alive, new_job, reserve_port, wait_until
from victims import SECRET, VictimTest, agents_with, as_node, limited, listeners_of

RANKS = 4
# The positions in RELAY_TICKET of the launcher's socket, and of the number of the run.
TICKET_SOCKET = 2
TICKET_RUN = 4


class Siege(VictimTest):
    """A job of two launchers with two processes each, and ways to attack all its listeners."""

    def start_job(self, mode, prefix=()):
        self.meeting_point = ("127.0.0.1", reserve_port(self))
        self.naming = new_job()
        self.job = self.start(
            *([*prefix, *as_node(node, self.meeting_point[1]), *self.victim(mode)]
              for node in (0, 1)), RELAY_SECRET=SECRET, **self.naming)
        self.pids = self.job.pids(RANKS)
        owners = [*self.pids.values(), *(launcher.pid for launcher in self.job.launchers)]
        # Two for each process, two for each launcher's agent, and the meeting point.
        self.listeners = listeners_of(owners, 2 * RANKS + 5, signed=2)
        self.launchers_ports = [address for address in listeners_of(owners[RANKS:], 5, signed=2)
                                if not attacks.is_local(address)]

    def everywhere(self, attack):
        with concurrent.futures.ThreadPoolExecutor(len(self.listeners)) as pool:
            return list(pool.map(attack, self.listeners))

    def hold(self, attack):
        """Keeps the attack's connections open until the test ends."""
        for callers in self.everywhere(attack):
            for caller in callers:
                self.addCleanup(caller.close)

    def genuine_environment(self):
        variables = Path(f"/proc/{self.pids[0]}/environ").read_text().split("\0")
        return dict(variable.split("=", 1) for variable in variables if "=" in variable)

    def callees(self):
        """The job's launchers and processes, whose local sockets have their names."""
        for name in filter(attacks.is_local, self.listeners):
            yield from forgery.callees_named(name)

    def key(self):
        genuine = self.genuine_environment()
        run = int(genuine["RELAY_TICKET"].split()[TICKET_RUN])
        return attacks.key_of_run(genuine["RELAY_TICKET_SECRET"], run)

    def call_for_its_owner(self, address):
        """Calls for everyone in turn, with the run's key. Returns the one call that gets in."""
        key = self.key()
        calls = [attacks.call_with_key(address, key, *callee) for callee in self.callees()]
        self.assertEqual(sum(got_in for _, got_in in calls), 1, address)
        return next(recording for recording, got_in in calls if got_in)

    def call_as_process(self, address, is_of_this_run=False, secret=None):
        genuine = self.genuine_environment()
        ticket = genuine["RELAY_TICKET"].split()
        if not is_of_this_run:
            ticket[TICKET_RUN] = str(int(ticket[TICKET_RUN]) ^ 1)

        def start_process(tap):
            ticket[TICKET_SOCKET] = tap[1:].decode()
            return attacks.start_quietly(
                self.victim("epochs"), RELAY_TICKET=" ".join(ticket),
                RELAY_TICKET_SECRET=secret or genuine["RELAY_TICKET_SECRET"])

        return attacks.record(address, True, start_process)

    def call_as_launcher(self, address, secret):
        return attacks.record(address, False, lambda tap: attacks.start_quietly(
            [*as_node(1, tap[1]), *self.victim("epochs")], RELAY_SECRET=secret,
            RELAY_REJOIN="1", **self.naming))

    def call_from_other_jobs(self, address):
        self.assertFalse(self.call_as_process(address)[1])
        self.assertFalse(self.call_as_process(address, is_of_this_run=True, secret="barley")[1])
        self.assertFalse(self.call_as_launcher(address, "open, o barley")[1])
        # A launcher hears out another with the secret, which might want to join. No process does.
        self.assertEqual(self.call_as_launcher(address, SECRET)[1], address in self.launchers_ports)

    def replay_a_genuine_call(self, address):
        def replay(recording, is_recognised, gets_in):
            self.assertTrue(is_recognised)
            # A caller says more only once it is in.
            self.assertEqual(len(recording) > attacks.ANSWER_BYTES, gets_in)
            attacks.send_and_be_dropped(address, recording)

        if address in self.launchers_ports:
            replay(*self.call_as_launcher(address, SECRET), gets_in=True)
        if address != self.meeting_point:
            attacks.send_and_be_dropped(address, self.call_for_its_owner(address))
            # The process has called the tap, and nobody else.
            replay(*self.call_as_process(address, is_of_this_run=True), gets_in=False)

    def assert_makes_progress(self, ranks=RANKS):
        # Three epochs, so that one is sure to have been set up from start to finish meanwhile.
        for _ in range(3):
            self.job.wait_for("verified", ranks, since=len(self.job.events))

    def assert_unharmed(self):
        self.assert_makes_progress()
        self.assert_ends_well(self.job, RANKS)
        self.assertEqual(self.job.details("failed"), {})


class DuringEpochs(Siege):
    mode = "epochs"

    def setUp(self):
        super().setUp()
        self.start_job(self.mode)

    def test_port_scan_and_garbage(self):
        self.everywhere(attacks.scan)
        self.everywhere(attacks.send_garbage)
        self.assert_unharmed()

    def test_half_finished_handshakes(self):
        self.hold(attacks.start_handshakes)
        self.assert_unharmed()

    def test_a_thousand_silent_connections(self):
        self.hold(attacks.crowd)
        self.assert_unharmed()

    def test_other_jobs_with_the_same_secret_or_another(self):
        self.everywhere(self.call_from_other_jobs)
        self.assert_unharmed()

    def test_replay(self):
        self.everywhere(self.replay_a_genuine_call)
        self.assert_unharmed()


class WhileConveyorsAreMade(DuringEpochs):
    mode = "conveyors"


class DuringRegroups(DuringEpochs):
    mode = "regroups"


class Forging(Siege):
    """A genuine caller has just proved itself to an agent, and a stranger speaks in its place."""

    def setUp(self):
        super().setUp()
        self.start_job("epochs")
        first = listeners_of([self.job.launchers[0].pid], 3, signed=1)
        [self.local_socket] = filter(attacks.is_local, first)
        [self.port] = set(first) - {self.local_socket, self.meeting_point}
        self.for_mesh, self.for_enrolment = forgery.callees_named(self.local_socket)

    def say(self, address, callee, forge):
        """Sends what `forge` makes of the handshake, closes in good order, and returns the reply."""
        with attacks.call(address) as caller:
            transcript, _, verdict = attacks.shake_hands(caller, self.key(), *callee)
            self.assertEqual(verdict, attacks.sign(self.key(), b"A", transcript))
            # In one packet with the close, or the real agent's next call may take this one's place.
            caller.sendall(forge(transcript, verdict), socket.MSG_MORE)
            with contextlib.suppress(OSError):
                caller.shutdown(socket.SHUT_WR)
            return attacks.read(caller, 4096)

    def genuine(self, message, use=b"d", number=0):
        return lambda transcript, _: forgery.seal(
            message, attacks.sign(self.key(), use, transcript), number)

    def forgeries(self, message):
        def altered(*handshake):
            sealed = self.genuine(message[:-1] + bytes([message[-1] ^ 2]))(*handshake)
            return sealed[:forgery.HEADER_BYTES] + message

        def with_a_key_in_sight(index):
            return lambda *seen: forgery.seal(message, forgery.keys_in_sight(*seen)[index])

        return [altered, lambda *_: message, self.genuine(message, use=b"a"),
                self.genuine(message, number=1),
                lambda _, verdict: self.genuine(message)(b"another connection", verdict),
                *map(with_a_key_in_sight, range(len(forgery.keys_in_sight(bytes(56), bytes(32)))))]

    def test_an_agent_is_believed_only_with_the_connections_key(self):
        door = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        message = forgery.introduction(12345, door.getsockname()[1])
        for forge in self.forgeries(message):
            self.assertEqual(self.say(self.port, self.for_mesh, forge), b"")
        door.settimeout(1)  # Longer than it takes to be called back.
        self.assertRaises(TimeoutError, door.accept)
        self.assert_makes_progress()
        self.assertEqual(self.job.details("failed"), {})
        self.say(self.port, self.for_mesh, self.genuine(message))
        door.settimeout(PATIENCE_S)
        door.accept()[0].close()

    def test_an_enrolment_is_heard_only_with_the_connections_key(self):
        for forge in self.forgeries(forgery.ENROLMENT):
            self.assertEqual(self.say(self.local_socket, self.for_enrolment, forge), b"")
        reply = self.say(self.local_socket, self.for_enrolment, self.genuine(forgery.ENROLMENT))
        self.assertIn(b"no sense of an enrolment", reply)
        self.assert_unharmed()


class SideProcess(Siege):
    """The agent that a process starts under another launcher, before and after the job forms."""

    def test_every_attack(self):
        def as_rank(rank):
            held = f'until [ {rank} = 0 -o -e "$0" ]; do sleep 0.05; done; exec "$@"'
            return ["env", f"SLURM_PROCID={rank}", f"RELAY_RANK={rank}", "sh", "-c", held,
                    str(folder / "go"), *self.victim("conveyors")]

        def attack(listener_count):
            self.listeners = listeners_of([agent], listener_count)
            self.everywhere(attacks.scan)
            self.everywhere(attacks.send_garbage)
            self.hold(attacks.start_handshakes)
            self.hold(attacks.crowd)

        folder = self.stop_file.parent
        self.job = self.start(*map(as_rank, range(RANKS)), SLURM_STEP_NUM_TASKS=str(RANKS),
                              RELAY_JOB_NAME="siege", RELAY_JOIN_DIR=str(folder))
        self.job.wait_until(lambda: [path for path in folder.glob("invitation-*") if not path.suffix])
        [agent] = agents_with(f"RELAY_JOIN_DIR={folder}")
        attack(2)
        (folder / "go").touch()
        self.assert_makes_progress()
        # The rendezvous has closed.
        attack(1)
        self.assert_unharmed()
        wait_until(lambda: not is_alive(agent), "the agent has ended")


class FewDescriptors(Siege):
    def survive_a_crowd(self, mode):
        self.start_job(mode, prefix=limited("-n", 128))
        self.hold(attacks.crowd)
        self.assert_unharmed()

    def test_during_epochs(self):
        self.survive_a_crowd("epochs")

    def test_while_conveyors_are_made(self):
        self.survive_a_crowd("conveyors")

    def test_during_regroups(self):
        self.survive_a_crowd("regroups")

    def test_launchers_with_none_to_spare(self):
        self.start_job("epochs")
        for launcher in self.job.launchers:
            _, most = resource.prlimit(launcher.pid, resource.RLIMIT_NOFILE)
            resource.prlimit(launcher.pid, resource.RLIMIT_NOFILE, (0, most))
        self.hold(attacks.start_handshakes)
        self.job.wait_until(lambda: self.job.story().count("ulimit -n") == 5)
        self.assert_unharmed()


class Crash(Siege):
    def crash_and_recover(self):
        self.assert_makes_progress()
        os.kill(self.pids[1], signal.SIGKILL)
        for failure in self.job.wait_for("failed", RANKS - 1).values():
            self.assertTrue(failure.startswith("[1,] "), failure)
        self.assert_makes_progress(RANKS - 1)
        self.assert_ends_well(self.job, RANKS - 1)

    def test_undisturbed(self):
        self.start_job("epochs")
        self.crash_and_recover()

    def test_under_siege(self):
        self.start_job("epochs")
        self.hold(attacks.crowd)
        self.hold(attacks.start_handshakes)
        self.crash_and_recover()


if __name__ == "__main__":
    unittest.main()
