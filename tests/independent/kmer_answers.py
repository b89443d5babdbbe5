"""Makes reads, counts their k-mers in the plainest way, and judges relay-kmer's files by that."""

import collections
import gzip
import re
import textwrap

GENOME_BASES = 30_000
READ_COUNT = 3000
LAST_BIN = 10_001
COMPLEMENTS = str.maketrans("ACGT", "TGCA")


def reverse_complement(bases):
    return bases.translate(COMPLEMENTS)[::-1]


def draw_reads(random):
    """From both strands, with errors, Ns, lower case, a long read and one of a single letter."""
    genome = "".join(random.choices("ACGT", k=GENOME_BASES))
    reads = [genome[:20_000], "A" * 400]
    for _ in range(READ_COUNT):
        start = random.randrange(GENOME_BASES)
        read = genome[start:start + random.randint(20, 250)]
        read = random.choice((read, reverse_complement(read)))
        place = random.randrange(len(read))
        read = read[:place] + random.choice("ACGTN") + read[place + 1:]
        reads.append(random.choice((read, read.lower())))
    return reads


def write_reads(path, reads, copies, random):
    """FASTQ whose qualities look like headers, or wrapped FASTA; plain or gzipped."""
    if random.random() < 0.5:
        records = [f"@read\n{read}\n+\n{'@' * len(read)}\n" for read in reads]
    else:
        records = [f">read\n{textwrap.fill(read, 60)}\n" for read in reads]
    content = "".join(records).replace("\n", random.choice(("\n", "\r\n"))).encode() * copies
    path.write_bytes(gzip.compress(content, 1, mtime=0) if random.random() < 0.4 else content)


def count_kmers(reads, k, copies=1):
    counts = collections.Counter()
    for run in re.findall("[ACGT]+", " ".join(reads).upper()):
        for start in range(len(run) - k + 1):
            kmer = run[start:start + k]
            counts[min(kmer, reverse_complement(kmer))] += copies
    return counts


def histogram_of(counts):
    bins = collections.Counter(min(count, LAST_BIN) for count in counts.values())
    return "".join(f"{count} {bins[count]}\n" for count in sorted(bins))


def dump_of(counts):
    return "".join(f"{kmer} {count}\n" for kmer, count in sorted(counts.items()))


def holds_each_kmer_once(fasta, counts, k):
    """The unitigs are made of just these k-mers, and each one's KC is the sum of their counts."""
    seen = collections.Counter()
    for total, bases in re.findall(r"KC:i:(\d+).*\n(\w+)", fasta):
        kmers = count_kmers([bases], k)
        if sum(counts.get(kmer, 0) for kmer in kmers) != int(total):
            return False
        seen.update(kmers)
    return seen == dict.fromkeys(counts, 1)
