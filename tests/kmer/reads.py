"""Reads for the tests: real ones, random ones, and the formats that they come in."""

import struct
import zlib

# 100,000 Illumina reads of honey bee viruses, from Debian's gasic-examples.
REAL_READS = "/usr/share/doc/gasic/examples/reads/SRR059298_subset.fastq.gz"


def fasta(reads, width=None):
    return "".join(f">read {n}\n{wrap(read, width)}\n" for n, read in enumerate(reads))


def fastq(reads, width=None, quality="I"):
    """`quality` is repeated to the length of each read."""
    return "".join(
        f"@read {n}\n{wrap(read, width)}\n+\n{wrap((quality * len(read))[:len(read)], width)}\n"
        for n, read in enumerate(reads))


def illumina_record(read, run=45, size=None):
    """With the header that bcl2fastq gives it, whose barcode is drawn out to reach `size`."""
    header, rest = f"@A00123:{run}:HXXXXDSXX:1:1101:1000:2000 1:N:0:", f"\n{read}\n+\n{'F' * len(read)}\n"
    return header + "A" * (size - len(header + rest) if size else 8) + rest


def bgzf_block(text, level=1):
    """An empty one is the end block."""
    packer = zlib.compressobj(level, zlib.DEFLATED, -15)
    body = packer.compress(text) + packer.flush()
    head = b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0" + struct.pack("<H", len(body) + 25)
    return head + body + struct.pack("<II", zlib.crc32(text), len(text))


def bgzf(text):
    """Without the end block."""
    return b"".join(bgzf_block(text[at:at + 65280]) for at in range(0, len(text), 65280))


def bgzf_of_pieces(pieces, most_bytes):
    """Each block has as many whole pieces as fit. Without the end block."""
    texts = [b""]
    for piece in pieces:
        if len(texts[-1]) + len(piece) > most_bytes:
            texts.append(b"")
        texts[-1] += piece.encode()
    return [bgzf_block(text) for text in texts]


def wrap(text, width):
    return "\n".join(text[at:at + width] for at in range(0, len(text), width)) if width else text


def random_bases(rng, length):
    return "".join(rng.choices("ACGT", k=length))


def sequence_with_errors(rng, genome, coverage, length, error_rate):
    reads = []
    for _ in range(len(genome) * coverage // length):
        start = rng.randrange(len(genome) - length + 1)
        reads.append("".join(rng.choice("ACGT") if rng.random() < error_rate else base
                             for base in genome[start:start + length]))
    return reads
