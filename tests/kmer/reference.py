"""What relay-kmer should compute, the slow and obvious way: one process, and k-mers as strings."""

import collections
import fractions
import re

CLEAN_RATIO = "0.25"
COMPLEMENTS = str.maketrans("ACGT", "TGCA")


def flip(bases):
    return bases.translate(COMPLEMENTS)[::-1]


def canonical(bases):
    return min(bases, flip(bases))


def kmers_of(bases, k):
    return [bases[at:at + k] for at in range(len(bases) - k + 1)]


def count(reads, k, min_count=1, is_forward=False):
    counts = collections.Counter(kmer if is_forward else canonical(kmer) for read in reads
                                 for run in re.findall("[ACGT]+", read.upper().replace("U", "T"))
                                 for kmer in kmers_of(run, k))
    return {kmer: times for kmer, times in counts.items() if times >= min_count}


def dump(counts):
    return "".join(f"{kmer} {times}\n" for kmer, times in counts.items())


def successors(kmer, counts):
    return [kmer[1:] + base for base in "ACGT" if canonical(kmer[1:] + base) in counts]


def continuation(kmer, counts):
    """The next k-mer of the same unitig. A unitig never turns back along its other strand."""
    following = successors(kmer, counts)
    if len(following) != 1 or len(successors(flip(following[0]), counts)) != 1:
        return None
    turns_back = flip(kmer) in (kmer, following[0]) or flip(following[0]) == following[0]
    return None if turns_back else following[0]


def walk(kmer, counts):
    """Returns the bases from `kmer` to the end of its unitig, and whether that is a cycle."""
    bases, step = kmer, continuation(kmer, counts)
    while step not in (None, kmer):
        bases += step[-1]
        step = continuation(step, counts)
    return bases, step == kmer


def unitigs(counts, k):
    """Sorted. A path is on its lower strand, and a cycle starts at its lowest k-mer."""
    found, used = [], set()
    for kmer in sorted(counts):
        if kmer in used:
            continue
        bases, is_cycle = walk(kmer, counts)
        if not is_cycle:
            bases = canonical(flip(walk(flip(kmer), counts)[0]) + bases[k:])
        found.append(bases)
        used.update(map(canonical, kmers_of(bases, k)))
    return sorted(found)


def occurrences(unitig, counts, k):
    return sum(counts[canonical(kmer)] for kmer in kmers_of(unitig, k))


def edges(all_unitigs, k):
    """Every (unitig, strand, unitig, strand) with an overlap of k - 1."""
    strands = [(unitig, sign, bases) for unitig in all_unitigs
               for sign, bases in (("+", unitig), ("-", flip(unitig)))]
    starting_with = collections.defaultdict(list)
    for unitig, sign, bases in strands:
        starting_with[bases[:k - 1]].append((unitig, sign))
    return sorted((unitig, sign, *other) for unitig, sign, bases in strands
                  for other in starting_with[bases[1 - k:]])


def weak_unitigs(counts, k, ratio, tip_kmers, bubble_kmers):
    """The tips and the weak arms of bubbles, by the rules in docs/kmer.md."""
    def mean(bases):
        return fractions.Fraction(occurrences(bases, counts, k), len(bases) - k + 1)

    def weakness(bases):
        return -mean(bases), -len(bases), spelling[bases]

    def kmers(bases):
        return len(bases) - k + 1

    spelling = {bases: unitig for unitig in unitigs(counts, k) for bases in (unitig, flip(unitig))}
    ending_with = collections.defaultdict(list)
    for bases in spelling:
        ending_with[bases[1 - k:]].append(bases)

    weak = set()
    for bases in spelling:
        if kmers(bases) > max(tip_kmers, bubble_kmers):
            continue
        stronger = [other for other in ending_with[bases[1 - k:]]
                    if weakness(other) < weakness(bases) and mean(bases) <= ratio * mean(other)]
        hangs_by_its_back = (successors(bases[-k:], counts)
                             and not successors(flip(bases[:k]), counts))
        has_parallel = any(max(kmers(bases), kmers(other)) <= bubble_kmers
                           and other[:k - 1] == bases[:k - 1] for other in stronger)
        if has_parallel or (stronger and hangs_by_its_back and kmers(bases) <= tip_kmers):
            weak.add(spelling[bases])
    return weak


def clean(counts, k, ratio=CLEAN_RATIO, lengths=None):
    """Returns the counts of the k-mers that survive. `lengths` are those of tips and bubbles."""
    while weak := weak_unitigs(counts, k, fractions.Fraction(ratio), *lengths or (2 * k, 2 * k)):
        gone = {canonical(kmer) for unitig in weak for kmer in kmers_of(unitig, k)}
        counts = {kmer: times for kmer, times in counts.items() if kmer not in gone}
    return counts
