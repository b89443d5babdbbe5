"""The programs of examples/graphs/ give the serial answer, also if a process is killed midway.

The serial ones make the same inputs, and then go about it in other ways.
"""

import collections
import os
import unittest

import programs

WORD = 2**64 - 1
SIZE = 20_000


def mix(first, second):
    bits = (first + 1) * 0x9e3779b97f4a7c15 + second & WORD
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9 & WORD
    bits = (bits ^ bits >> 27) * 0x94d049bb133111eb & WORD
    return bits ^ bits >> 31


def checksum(pairs):
    return f"checksum {sum(mix(key, value) for key, value in pairs) & WORD}"


def random_graph(edges):
    neighbours = [[] for _ in range(SIZE)]
    for number in range(edges):
        draw = mix(number, 0)
        place = (draw * (draw * draw >> 64) >> 64) * SIZE >> 64
        one, other = (place * 0x9e3779b97f4a7c15 & WORD) * SIZE >> 64, mix(number, 1) * SIZE >> 64
        neighbours[one].append(other)
        neighbours[other].append(one)
    return neighbours


def distances_from(start, neighbours):
    distances, queue = {start: 0}, [start]
    for vertex in queue:
        for other in neighbours[vertex]:
            if other not in distances:
                distances[other] = distances[vertex] + 1
                queue.append(other)
    return distances


def de_bruijn_graph():
    """For each k-mer, as a string of digits, the sets of those before it and after it."""
    graph = collections.defaultdict(lambda: (set(), set()))
    for read in range(SIZE // 10):
        sites = [mix(10 * read + offset, 0) for offset in range(100)]
        bases = "".join(str((site + (site // 4 % 64 == mix(read, offset + 1) % 4 == 0)) % 4)
                        for offset, site in enumerate(sites))
        kmers = [bases[start:start + 31] for start in range(70)]
        for earlier, later in zip(kmers, kmers[1:]):
            graph[earlier][1].add(later)
            graph[later][0].add(earlier)
    return dict(graph)


def tips_of(graph):
    """Looks outwards from each fork."""
    for sides in graph.values():
        for side in (0, 1):
            for first in sides[side] if len(sides[side]) > 1 else ():
                path = [first]
                while all(len(others) == 1 for others in graph[path[-1]]):
                    path += graph[path[-1]][side]
                last = graph[path[-1]]
                if not last[side] and len(last[1 - side]) == 1 and len(path) <= 62:
                    yield path


class Examples(unittest.TestCase):
    def check(self, name, answer, progress):
        def lines_of(processes, nodes, variables=None):
            command = programs.launcher(processes, nodes) + [programs.program(name), SIZE]
            result = programs.run(command, variables)
            self.assertEqual(result.returncode, 0, result.stderr)
            self.assertEqual("lost" in result.stderr, variables is not None, result.stderr)
            return [line.partition(" after ")[0] for line in result.stdout.splitlines()]

        before_kill = progress[:2]
        kill = {"LD_PRELOAD": os.environ["DIE_AT_A_LINE"], "DIE_AT_LINE": str(len(before_kill))}
        for processes, nodes, variables in [(1, 1, None), (5, 2, None), (6, 3, kill)]:
            lines = lines_of(processes, nodes, variables)
            self.assertEqual([line for line in lines if line.startswith("checksum")], [answer])
            repeated = before_kill if variables else []
            self.assertCountEqual(lines, repeated + progress + [answer])

    def test_search(self):
        distances = distances_from(0, random_graph(8 * SIZE))
        levels = collections.Counter(distances.values())
        answer = checksum((vertex, distances.get(vertex, -1)) for vertex in range(SIZE))
        self.check("graph-search", answer, [f"reached {count}" for count in levels.values()])

    def test_components(self):
        neighbours, lowest = random_graph(2 * SIZE), {}
        for vertex in range(SIZE):
            if vertex not in lowest:
                lowest |= dict.fromkeys(distances_from(vertex, neighbours), vertex)
        self.assertGreater(len(set(lowest.values())), 100)
        self.check("graph-components", checksum(lowest.items()), ["edges read"])

    def test_tips(self):
        graph, progress = de_bruijn_graph(), []
        while tips := list(tips_of(graph)):
            progress.append(f"tips {len(tips)}")
            doomed = {kmer for tip in tips for kmer in tip}
            graph = {kmer: (before - doomed, after - doomed)
                     for kmer, (before, after) in graph.items() if kmer not in doomed}
        self.assertGreater(len(progress), 1)
        answer = checksum((int(kmer, 4), sum(1 << int(other[0]) for other in before)
                           + sum(16 << int(other[-1]) for other in after))
                          for kmer, (before, after) in graph.items())
        self.check("graph-tips", answer, progress)


if __name__ == "__main__":
    unittest.main()
