"""With a key, nothing between hosts can be read or altered. Each host is a network namespace."""

import itertools
import os
import re
import sys
import unittest

import programs
from healing_test import Hosts, address_of
from jam_test import enter_own_network
from subject import NOTE, assert_right, new_key
from tap import Tap

# The hosts' names travel in the rendezvous, between agents, and to `relay status`.
HOST = "ward-number-"
PHASES = 3


def count_handshakes(stream):
    """Of Relay's own, in a stream that has only TLS records beside those. None if it has more."""
    count = at = 0
    while at + 7 <= len(stream):
        length = int.from_bytes(stream[at + 5:at + 7], "big")
        if count and int.from_bytes(stream[at:at + 2], "big") == length ^ 0xffff:
            is_hello = stream[at + 2] == 22 and length < 300
            if not is_hello and stream[at + 2] != 23:
                return None
            at += 7 + length
        else:
            count += 1
            at += 56 if stream[at:at + 5] == b"RELAY" else 48
    return count if count <= 2 else None


class TappedHosts(Hosts):
    def boot_with_a_tap(self, hosts):
        if not os.access("/dev/net/tun", os.W_OK):
            programs.skip_case(self, "this needs /dev/net/tun")
        self.tap = Tap()
        self.boot(hosts, self.tap)
        self.addCleanup(self.tap.close)
        self.tap.start()
        for host in range(hosts):
            self.on(host, f"hostname {HOST}{host}")
        self.gate = programs.temporary_folder(self) / "gate"
        self.variables = {"RELAY_SECRET": os.urandom(16).hex(), "RELAY_HOPS": "1",
                          "RELAY_PACKING": "off"} | programs.new_job()
        self.launchers = []

    def launch(self, host, key, *flags):
        return self.enterContext(programs.started(
            [*self.entering(host), programs.program("relay"), "run", "-n", "1",
             "--nodes", len(self.holders), "--node-rank", host,
             "--rendezvous", f"{address_of(0)}:7000", *flags, *(["--key-file", key] if key else []),
             programs.program("encryption-subject"), PHASES, self.gate], self.variables))

    def start_job(self, key):
        self.launchers = [self.launch(host, key) for host in range(len(self.holders))]
        self.await_the_gate()

    def await_the_gate(self):
        for launcher in self.launchers:
            self.assertIn("waiting\n", launcher.stdout)

    def finish_job(self):
        self.gate.touch()
        results = [programs.finish(launcher) for launcher in self.launchers]
        assert_right(self, results, PHASES)
        return "".join(result.stderr for result in results)


class Secrecy(TappedHosts):
    def test_without_a_key_the_tap_reads_all(self):
        self.boot_with_a_tap(2)
        self.start_job(key=None)
        self.finish_job()
        seen = b"".join(self.tap.streams())
        self.assertTrue(NOTE in seen and HOST.encode() in seen)
        self.assertIn(None, map(count_handshakes, self.tap.streams()))

    def test_with_one_it_reads_nothing_of_a_start_a_detour_a_status_or_a_drain(self):
        self.boot_with_a_tap(4)
        self.cut(0, 1)
        self.variables["RELAY_COPIES"] = "1"
        key = new_key(self)
        # Host 1 must reach the rendezvous.
        self.on(0, "nft insert rule ip faults arrivals tcp dport 7000 accept")
        self.on(1, "nft insert rule ip faults arrivals tcp sport 7000 accept")
        self.start_job(key)
        # Either end may be named first.
        detour = f"{HOST}0 reaches {HOST}1 only through|{HOST}1 reaches {HOST}0 only through"
        self.wait_until(lambda: re.search(detour, self.status(2)), "the detour shows")
        self.on(2, f"{programs.program('relay')} drain --pid {self.launchers[2].pid} {HOST}3")
        self.assertEqual(self.launchers[3].wait(programs.PATIENCE_S), 0)
        self.finish_job()

        seen = b"".join(self.tap.streams())
        self.assertGreater(len(seen), 500_000)
        self.assertFalse(NOTE in seen or HOST.encode() in seen)
        # A detour's caller makes two.
        self.assertEqual(set(map(count_handshakes, self.tap.streams())), {1, 2})


class Tampering(TappedHosts):
    def test_altered_bytes_only_delay(self):
        self.boot_with_a_tap(2)
        self.start_job(new_key(self))
        # In turn: each byte before a record's contents, and some of those.
        victims = [*range(7), 20, 700, 1200]

        def choose_victim(data):
            begins_a_record = len(data) > 7 and data[2:5] == b"\x17\x03\x03"
            is_due = victims and begins_a_record and len(data) > victims[-1]
            return victims.pop() if is_due else None

        self.tap.choose_victim = choose_victim
        self.assertIn("whose bytes were damaged or altered", self.finish_job())
        self.assertEqual(victims, [])


class Start(TappedHosts):
    def test_an_altered_byte_in_any_packet_only_delays_it(self):
        self.boot_with_a_tap(2)
        key = new_key(self)
        self.gate.touch()
        for number in range(1, 48):
            with self.subTest(packet=number):
                count = itertools.count(1)
                self.tap.choose_victim = lambda data, count=count, number=number: (
                    len(data) - 1 if next(count) == number else None)
                self.variables |= programs.new_job()
                self.launchers = [self.launch(host, key) for host in range(2)]
                self.finish_job()

    def test_so_does_a_reset_at_either_end(self):
        self.boot_with_a_tap(2)
        self.gate.touch()
        waits = f'echo placed; until [ -e {self.gate}.$RELAY_JOB_NAME ]; do sleep 0.01; done; "$@"'
        for host, port in [(0, "sport"), (1, "dport")]:
            self.variables |= programs.new_job()
            self.launchers = [self.launch(each, None, "sh", "-c", waits, "-") for each in range(2)]
            for launcher in self.launchers:
                self.assertIn("placed\n", launcher.stdout)
            programs.run([*self.entering(host), "ss", "-K", "state", "established", port, "7000"])
            self.gate.with_suffix("." + self.variables["RELAY_JOB_NAME"]).touch()
            self.finish_job()


class Disagreement(TappedHosts):
    def test_a_launcher_with_no_key_or_another_is_refused_and_the_job_waits_for_the_right_one(self):
        self.boot_with_a_tap(2)
        key = new_key(self)
        first = self.launch(0, key)
        for wrong_key, words in [(None, "encrypts, and this one has no key"),
                                 (new_key(self), "has another encryption key")]:
            result = programs.finish(self.launch(1, wrong_key))
            self.variables["RELAY_JOIN_DIR"] = programs.new_job()["RELAY_JOIN_DIR"]
            self.assertNotEqual(result.returncode, 0)
            self.assertIn(words, result.stderr)
        self.launchers = [first, self.launch(1, key)]
        self.assertIn("turned away a caller that does not encrypt", self.finish_job())

    def test_under_another_launcher_a_rank_with_another_key_says_so(self):
        self.boot_with_a_tap(2)
        key = new_key(self)

        def start_rank(rank, host, its_key):
            variables = {"OMPI_COMM_WORLD_SIZE": "3", "OMPI_COMM_WORLD_RANK": str(rank),
                         "RELAY_KEY_FILE": str(its_key), "RELAY_LISTEN_ADDRESS": address_of(host)}
            return self.enterContext(programs.started(
                [*self.entering(host), programs.program("relay-bench")],
                self.variables | variables))

        start_rank(0, 0, key)
        # One is refused by its own host's agent, and the other's agent by the rendezvous.
        for rank, host in [(1, 0), (2, 1)]:
            result = programs.finish(start_rank(rank, host, new_key(self)))
            self.assertNotEqual(result.returncode, 0)
            self.assertIn("has another encryption key", result.stderr)


if __name__ == "__main__":
    if "HAS_OWN_NETWORK" not in os.environ:
        enter_own_network()
    if os.getpid() != 1:
        # `relay status` and `relay drain` are to find no other job.
        os.execvp("unshare", ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc",
                              sys.executable, "-B", *sys.argv])
    unittest.main()
