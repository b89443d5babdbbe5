"""Runs state-client, and holds what its processes printed against P11.

Faults are drawn from the test's name. To try others, set STATE_SEED.
"""

import os
import random
import unittest
from typing import NamedTuple

from programs import launcher, program, run, temporary_folder


class Line(NamedTuple):
    event: str
    generation: int
    rank: int
    size: int
    phase: int
    text: str


class Record:
    def __init__(self, result, notes):
        self.result = result
        # Each fault has a generation of its own, so this counts the faults that have fired.
        self.struck_generations = {int(note.name.split("-")[1]) for note in notes.glob("victim-*")}
        fields = [line.split("|", 5) for line in result.stdout.splitlines()]
        self.lines = [Line(event, *map(int, numbers), text) for event, *numbers, text in fields]

    def of(self, *events):
        return [line for line in self.lines if line.event in events]

    def confirmed(self, before_generation=float("inf")):
        """The most phases that any process was told were safe, even one that died next."""
        return max((line.phase for line in self.of("committed", "restored")
                    if line.generation < before_generation), default=0)

    def breaches(self, confirmed_before=0):
        found = {f"wrong {line.text.strip()}" for line in self.of("checked") if line.text}
        restored = {(line.generation, line.phase) for line in self.of("restored")}
        if len(restored) != len(dict(restored)):
            found.add("processes restored different commits")
        if any(phase < max(confirmed_before, self.confirmed(generation))
               for generation, phase in restored):
            found.add("a confirmed commit was lost")
        return found


class StateTest(unittest.TestCase):
    def setUp(self):
        self.random = random.Random(self.id() + os.environ.get("STATE_SEED", ""))

    def fault(self, step, unit, count=1):
        """Kills that many neighbouring ranks or nodes, in the first or second such step."""
        when = self.random.uniform(0, 1 if step == "restore" else 2)
        first = self.random.randrange(1000)
        return f"{step} {when:.3f} {unit} " + " ".join(map(str, range(first, first + count)))

    variables: dict[str, str] = {}

    def run_job(self, processes, nodes, phases, faults=(), flags=(), launcher_flags=(), before=()):
        notes = temporary_folder(self)
        command = [*before, *launcher(processes, nodes), *launcher_flags, program("state-client"),
                   "--phases", phases, "--notes", notes, *flags]
        for fault in faults:
            command += ["--fault", fault]
        return Record(run(command, self.variables), notes)

    def assert_right(self, record, phases, size, confirmed_before=0):
        self.assertEqual(record.breaches(confirmed_before), set(), record.result)
        self.assertEqual(record.result.returncode, 0, record.result)
        last = max(line.generation for line in record.lines)
        ended = [(line.rank, line.phase) for line in record.of("ended") if line.generation == last]
        self.assertCountEqual(ended, [(rank, phases) for rank in range(size)], record.result)

    def assert_all_fail(self, record, size, words):
        """Every process gets one and the same message, and none sees wrong data."""
        self.assertEqual(record.breaches(), set(), record.result)
        self.assertNotEqual(record.result.returncode, 0)
        messages = [line.text for line in record.of("failed")]
        self.assertEqual(messages, messages[:1] * size, record.result)
        self.assertRegex(messages[0], words)
