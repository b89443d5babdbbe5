"""Input as it comes: packed, aligned, listed, piped, or on one node only."""

import bz2
import gzip
import lzma
import os
import pathlib
import random
import signal
import struct
import unittest

import reference
from harness import KMER, KmerTest
from programs import launcher
from reads import REAL_READS, fasta, fastq, random_bases, sequence_with_errors


def in_blocks(texts):
    """BGZF that is not compressed."""
    blocks = []
    for text in texts:
        member = gzip.compress(text, compresslevel=0)
        blocks.append(member[:3] + b"\4" + member[4:10] + b"\6\0BC\2\0"
                      + struct.pack("<H", len(member) + 7) + member[10:])
    end_block = bytes.fromhex("1f8b08040000000000ff0600424302001b000300") + bytes(8)
    return b"".join(blocks) + end_block


class InputTest(KmerTest):
    def setUp(self):
        super().setUp()
        self.rng = random.Random(4)
        self.genome = random_bases(self.rng, 20_000)
        self.reads = sequence_with_errors(self.rng, self.genome, 3, 100, 0.01)
        self.text = fastq(self.reads).encode()

    def assert_counted(self, reads, **options):
        expected = reference.dump(reference.count(reads, 31, **options))
        self.assert_same_lines(self.read("dump"), expected)
        (self.directory / "dump").unlink()

    def count(self, *arguments, script='exec "$@"', each='exec "$@"', shape=(3, 1), flags=()):
        """`script` wraps the launcher, and `each` every process."""
        return self.attempt(["bash", "-c", script, "-", *launcher(*shape), *flags, "sh", "-c", each,
                             "-", KMER, "count", "--dump", self.directory / "dump", *arguments])

    def check(self, *arguments, **options):
        result = self.count(*arguments, **options)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assert_counted(self.reads, is_forward="--forward" in arguments)
        return result.stderr

    def refuses(self, pattern, *arguments, **options):
        self.assert_one_error(self.count(*arguments, **options), pattern)
        self.assertNotIn("dump", self.files())

    def refuses_after_the_loss(self, name, *arguments, **options):
        result = self.count(*arguments, **options)
        self.assertEqual(result.stderr.count(f"no process that is left can read {name}"), 1,
                         result.stderr)
        self.assertNotEqual(result.returncode, 0)
        self.assertNotIn("dump", self.files())


class Packed(InputTest):
    def zstd(self, text):
        self.succeed(["zstd", "-qf", self.write("text", text), "-o", "text.zst"])
        return (self.directory / "text.zst").read_bytes()

    def test_each_kind_in_several_streams(self):
        for pack in (bz2.compress, lzma.compress, self.zstd):
            packed = pack(self.text[:5001]) + pack(self.text[5001:])
            self.check(self.write("in", packed), self.write("empty", pack(b"")))

    def packed_by(self, command, text):
        self.succeed(["sh", "-c", f"cat {self.write('text', text)} | {command} >packed"])
        return (self.directory / "packed").read_bytes()

    def test_empty_and_skippable_frames_and_long_windows(self):
        skippable = b"\x53\x2a\x4d\x18\3\0\0\0abc"
        for command in ("lz4", "lz4 -B4 -BD", "lz4 -l", "zstd", "zstd --long=31"):
            empty, first, last = (self.packed_by(command, text)
                                  for text in (b"", self.text[:5001], self.text[5001:]))
            for frames in ([first, empty, last, empty], [skippable, first, skippable, last]):
                with self.subTest(command=command, is_skippable=frames[0] == skippable):
                    self.check(self.write("in", b"".join(frames)), self.write("empty", empty))
            for bad in (first + last[:-1], first + last[:5], first + last + skippable[:-1],
                        first + last + b">r\nACGT\n"):
                with self.subTest(command=command, size=len(bad)):
                    self.refuses(r"in, record \d+: .*damaged", self.write("in", bad))

    def test_through_a_loss(self):
        self.assertIn("after 1 regroup",
                      self.check(self.write("in", self.zstd(self.text)), "--kill", "0@reading"))

    def test_cut_damaged_and_with_rubbish(self):
        for pack in (bz2.compress, lzma.compress, self.zstd):
            packed = pack(fasta(self.reads).encode())
            for bad in (packed[:len(packed) // 2], packed[:-2], packed + packed[:3],
                        packed[:900] + bytes(9) + packed[909:], packed + b">r\nACGT\n" * 9):
                with self.subTest(pack=pack, size=len(bad) - len(packed)):
                    self.refuses(r"in, record \d+: ", self.write("in", bad))

    def test_a_packed_copy_is_a_repeat(self):
        self.refuses("given twice", self.write("a", self.text),
                     self.write("b", lzma.compress(self.text)))

    def test_binary_data_is_named_as_that(self):
        self.refuses("in, record 1: it is binary data", self.write("in", b"\x89HDF\r\x01\r\n\x1a"))

    def test_blanks_at_the_ends_of_lines(self):
        self.reads.append(random_bases(self.rng, 128 * 1024 - 2))
        for text in (fasta(self.reads, 60), fastq(self.reads)):
            for end in (" \t \r\n", "\n\n", "\n  \n"):
                self.check(self.write("in", text.replace("\n", end)))


class Lists(InputTest):
    def test_names_in_a_list_count_beside_others(self):
        for index, name in enumerate(("a.fq", "b c.fq", "@d.fq")):
            self.write(name, fastq(self.reads[index::3]))
        self.check("@" + self.write("list", "a.fq \r\n\nb c.fq"), "./@d.fq")

    def test_byte_order_marks_are_skipped(self):
        mark = b"\xef\xbb\xbf"
        self.write("a.fa", b"".join(mark + fasta([read]).encode() for read in self.reads[::2]))
        self.write("b.fq", mark + fastq(self.reads[1::2]).encode())
        self.check("@" + self.write("list", mark + b"a.fa\r\nb.fq\r\n"))

    def test_bad_lists(self):
        self.write("a.fq", self.text)
        self.refuses("absent must be a readable file", "@absent")
        self.refuses("a name on each line", "@" + self.write("list", "\n"))
        self.refuses("no list of names", "@a.fq")
        self.refuses("carriage return", "@" + self.write("old", "a.fq\rb.fa\r"))
        self.refuses("cannot open absent", "@" + self.write("list", "a.fq\nabsent\n"))
        self.write("list", self.write("reads", self.text))
        for name in ("reads", "list"):
            self.refuses("would overwrite", "@list", "--force", "--histo", name)


class Alignments(InputTest):
    def setUp(self):
        super().setUp()
        self.write("genome.fa", f">g\n{self.genome}\n")
        lines = [f"@SQ\tSN:g\tLN:{len(self.genome)}\n"]
        for index, read in enumerate(self.reads):
            flag = (0, 16, 4, 1024)[index % 4]
            lines.append(self.line(flag, reference.flip(read) if flag == 16 else read))
            lines.append(self.line((256, 2048)[index % 2], random_bases(self.rng, 50)))
        self.write("in.sam", "".join(lines))
        self.succeed(["samtools", "view", "-o", "in.bam", "in.sam"])
        self.succeed(["samtools", "view", "-T", "genome.fa", "-o", "in.cram", "in.sam"],
                     variables={"REF_PATH": str(self.directory)})

    @staticmethod
    def line(flag, bases):
        place = "*\t0\t0\t*" if flag == 4 else f"g\t7\t60\t{len(bases)}M"
        return f"r\t{flag}\t{place}\t*\t0\t0\t{bases}\t*\n"

    def test_primary_alignments_count_as_they_were_sequenced(self):
        self.write("in.sam.gz", gzip.compress(self.read("in.sam").encode()))
        for name in ("in.sam", "in.sam.gz", "in.bam", "in.cram"):
            self.check(name, "--forward")

    def test_u_in_sam_counts_as_t(self):
        header, records = self.read("in.sam").split("\n", 1)
        self.check(self.write("rna.sam", header + "\n" + records.replace("T", "U")), "--forward")
        headless = "".join(self.line(4, read.replace("T", "u")) for read in self.reads)
        self.check(self.write("rna.sam.gz", gzip.compress(headless.encode())), "--forward")

    def test_rna_whose_u_was_stored_as_n_is_refused(self):
        lines = [self.line(4, read.replace("T", "N")) for read in self.reads]
        self.write("n.sam", "@HD\tVN:1.6\n" + "".join(lines))
        for name in ("n.bam", "n.cram"):
            self.refuses(f"{name}.*but no T", name, "-k", 31,
                         script=f'samtools view -o {name} n.sam && exec "$@"')
        self.write("late.sam", self.read("n.sam") + self.line(4, self.reads[0]))
        self.assertEqual(self.count("late.sam").returncode, 0)

    def test_from_a_pipe_and_through_a_loss(self):
        self.check("-", "--kill", "0@counting", script='cat in.bam | "$@"')

    def test_cram_needs_its_reference(self):
        (self.directory / "genome.fa").rename(self.directory / "moved.fa")
        # htslib names the file that it has looked for.
        self.assertRegex(self.count("in.cram").stderr,
                         r"\A(.*genome.fa: No such.*\n){2}relay-kmer: in.cram.*--reference\n")
        self.write("other.fa", f">g\n{self.genome[::-1]}\n")
        self.refuses("in.cram.*--reference", "in.cram", "--reference", "other.fa")
        self.refuses("--reference absent", "in.cram", "--reference", "absent")
        self.check("in.cram", "--reference", "moved.fa")

    def test_cut_and_damaged_files(self):
        for name, end_bytes in (("in.bam", 28), ("in.cram", 38)):
            whole = (self.directory / name).read_bytes()
            self.refuses("bad.*truncated", self.write("bad", whole[:-end_bytes]))
            self.refuses("bad.*damaged", self.write("bad", whole[:-900] + bytes(9) + whole[-891:]))
        self.refuses("bad.*damaged", self.write("bad", self.read("in.sam")[:-30]))

    def test_sam_that_ends_within_a_line_is_refused(self):
        tagged = self.read("in.sam").replace("\t*\n", "\t*\tNM:i:12\n").encode()
        for cut in (tagged[:-1], tagged[:-2], tagged[:-9], b"@HD\tVN:1."):
            for pack in (bytes, gzip.compress):
                self.refuses("bad.*has no end.*truncated", self.write("bad", pack(cut)))
        self.refuses("bad.*0x00", self.write("bad", tagged[:-400] + bytes(399) + b"\n"))
        self.succeed(["samtools", "view", "-h", "-o", "in.sam.gz", "in.sam"])
        blocks = (self.directory / "in.sam.gz").read_bytes()
        self.refuses("bad.*end block", self.write("bad", blocks[:-28]))
        self.check("in.sam.gz")

    def test_a_damaged_block_of_sam_is_not_skipped(self):
        text = self.read("in.sam").replace("\t*\n", "\t*\tXX:Z:abcdef\n").encode()
        blocks = bytearray(in_blocks([text[:9000], text[9000:text.index(b"def\n", 18000)],
                                      text[text.index(b"def\n", 18000):][:4]]))
        self.assertEqual(self.count(self.write("good", bytes(blocks))).returncode, 0)
        (self.directory / "dump").unlink()
        blocks[blocks.rindex(b"def\n")] ^= 4
        self.refuses("bad.*damaged", self.write("bad", bytes(blocks)))

    def test_sam_without_a_header_is_not_replaced_by_an_output(self):
        self.write("lane.txt", self.line(4, self.reads[0]))
        self.refuses("lane.txt .*looks like reads", "--histo", "lane.txt", "in.sam")

    def test_nor_if_its_first_cigar_is_long_and_then_it_is_read_too(self):
        for pairs in (190, 300, 3000):
            bases = random_bases(random.Random(pairs), 21 * pairs)
            self.write("lane.txt", f"r\t0\tchr1\t1\t60\t{'20M1I' * pairs}\t*\t0\t0\t{bases}\t*\n")
            self.refuses("lane.txt .*looks like reads", "--histo", "lane.txt", "in.sam")
            self.kmer("count", "lane.txt", "--sorted", "--dump", "long")
            self.kmer("count", self.write("long.fa", fasta([bases])), "--sorted", "--dump", "plain")
            self.assertEqual(self.read("long"), self.read("plain"))

    def test_sam_in_any_packing_and_as_tools_leave_it(self):
        text = self.read("in.sam").encode()
        for other in (lzma.compress(text), bz2.compress(text), text + b"\n \n",
                      text.replace(b"\n", b"\r\n"), text.split(b"\n", 1)[1],
                      text.replace(b"\nr\t", b"\n@10\t"), b"@CO\tnote\n" + text):
            self.check(self.write("other", other), "--forward")
        for name in ("in.bam", "in.cram"):
            packed = lzma.compress((self.directory / name).read_bytes())
            self.refuses("other, record 1: it is binary data", self.write("other", packed))
        for end in ("\r", "\n"):
            self.refuses("carriage return", self.write(
                "other", "@HD\tVN:1.6\r" + self.line(0, "ACGT").rstrip() + end))
        self.refuses("calmd", self.write("other", self.line(0, "AC==T")))

    def test_a_base_that_stands_for_the_reference_s_is_refused_on_either_strand(self):
        header = "".join(line for line in self.read("in.sam").splitlines(True) if line[0] == "@")
        for flag in (0, 4, 16):
            self.write("equal.sam", header + self.line(0, "ACGT") + self.line(flag, "ACG=T"))
            self.succeed(["samtools", "view", "-o", "equal.bam", "equal.sam"])
            for name in ("equal.sam", "equal.bam"):
                self.refuses("calmd", name)

    def test_real_reads_in_bam(self):
        self.succeed(["samtools", "import", "-0", REAL_READS, "-O", "bam,level=1", "-o", "r.bam"])
        self.kmer("count", "-k", 9, "r.bam", "--dump", "got")
        self.kmer("count", "-k", 9, REAL_READS, "--dump", "expected")
        self.assert_same_lines(self.read("got"), self.read("expected"))


class SplitBam(InputTest):
    """Its blocks end anywhere in a record, as Picard's do."""

    @staticmethod
    def record(bases, tags=b""):
        codes = bytes.fromhex(bases.translate(str.maketrans("ACGT", "1248")))
        body = (struct.pack("<iiBBHHHIiii", -1, -1, 2, 0, 4680, 0, 4, len(bases), -1, -1, 0)
                + b"r\0" + codes + b"\xff" * len(bases) + tags)
        return struct.pack("<I", len(body)) + body

    @staticmethod
    def bam(records):
        text = b"BAM\1" + bytes(8) + b"".join(records)
        return in_blocks(text[at:at + 9973] for at in range(0, len(text), 9973))

    def test_short_and_long_reads(self):
        for self.reads in (self.reads * 8, [self.genome * 3] * 10):
            self.write("in.bam", self.bam(map(self.record, self.reads)))
            self.assertIn("read by 3 processes", self.check("in.bam"))
        self.check("in.bam", "--kill", "1@reading")

    def test_a_tag_that_looks_like_records_is_not_counted(self):
        decoys = self.record("ACGT" * 10) * 1000
        self.reads = self.reads[:10]
        tag = b"XXBC" + struct.pack("<I", len(decoys)) + decoys
        self.write("in.bam", self.bam(self.record(read, tag) for read in self.reads))
        self.assertIn("read by 1 process", self.check("in.bam"))

    def test_damage_in_any_range(self):
        whole = self.bam(map(self.record, self.reads * 8))
        for at in range(len(whole) // 6, len(whole), len(whole) // 3):
            self.refuses("bad.*damaged", self.write("bad", whole[:at] + b"dent" + whole[at + 4:]))


class Pipes(InputTest):
    PIPED = 'cat in.fq | "$@"'

    def setUp(self):
        super().setUp()
        self.write("in.fq", self.text)
        self.write("a.fq", fastq(self.reads[::2]))
        self.write("b.fa", fasta(self.reads[1::2]))

    def test_standard_input_is_shared_out(self):
        for name in ("-", "/dev/stdin", "/dev/fd/0", "/proc/self/fd/0"):
            self.assertIn("read by 3 processes", self.check(name, script=self.PIPED))
        self.check("-", "b.fa", script='gzip <a.fq | "$@"')
        self.check(script='"$@" <(cat a.fq) <(xz <b.fa)')

    def test_another_rank_may_have_no_standard_input_of_any_kind(self):
        """A pipe that is silent and never ends is refused as promptly as one with reads."""
        os.mkfifo(self.directory / "silent")
        for start in ('exec "$@" <>silent', 'exec "$@" <b.fa', 'exec "$@" <in.fq',
                      'exec "$@" </dev/zero', 'head -2 b.fa | "$@"'):
            with self.subTest(start):
                self.refuses("that of rank 2 would go uncounted.*--input=0", "-", script=self.PIPED,
                             each=f'[ $RELAY_RANK = 2 ] || exec "$@"; {start}')
        self.check("-", script=self.PIPED, each='[ $RELAY_RANK = 0 ] || exec <&-; exec "$@"')
        self.check("in.fq", each='exec "$@" <>silent')

    def test_the_refusal_does_not_wait_for_the_end_of_rank_0_s_input(self):
        self.refuses("that of rank 1 would go uncounted", "-", shape=(2, 1),
                     script='mkfifo 0 1; exec "$@"', each='exec "$@" <>$RELAY_RANK')

    def test_a_process_that_cannot_reach_the_copy_follows_the_same_rule(self):
        container = "unshare --pid --fork --kill-child --mount-proc"
        if self.attempt([*container.split(), "true"]).returncode != 0:
            self.skipTest("it takes root to make a PID namespace")
        self.check("-", each=f'exec {container} "$@"', script=self.PIPED)
        self.refuses("that of rank 2 would go uncounted", "-",
                     script="mkfifo silent; " + self.PIPED,
                     each=f'[ $RELAY_RANK != 2 ] || exec <>silent; exec {container} "$@"')

    def test_empty_standard_input_is_refused_with_or_without_a_launcher(self):
        """It is what a rank gets that is not the first, and can't see its launcher."""
        for script in ('"$@" </dev/null', ': | "$@"'):
            self.refuses("standard input is empty", "-", "a.fq", script=script)
            for processes in (1, 2):
                result = self.attempt(["sh", "-c", script, "-", KMER, "count", "-", "--dump",
                                       "dump", "-n", processes])
                self.assert_one_error(result, "standard input is empty")
                self.assertNotIn("dump", self.files())
        self.check("in.fq", self.write("none.fq", ""))

    def test_two_jobs_do_not_share_out_a_named_pipe(self):
        os.mkfifo(self.directory / "pipe")
        with self.started([*launcher(2), KMER, "count", "pipe", "--dump", "dump"]) as first:
            with open(self.directory / "pipe", "r+b", buffering=0) as pipe:
                # More than a pipe holds, so the copying has begun.
                pipe.write(b"\n" * (2 << 20))
                second = self.attempt(["timeout", 20, KMER, "count", "pipe", "-n", 1])
                pipe.write(self.text)
            self.assertEqual(first.wait(), 0)
        self.assert_one_error(second, "pipe is being read by another job")
        self.assert_counted(self.reads)

    def test_one_writer_may_fill_its_pipes_in_any_order(self):
        self.check("one", "two", script='mkfifo one two; (cat in.fq >two; : >one) & "$@"')

    def test_the_copy_outlives_the_process_that_made_it(self):
        for flags in ((), ("--restart",)):
            self.check("-", "--kill", "0@reading", "--kill", "1@counting", script=self.PIPED,
                       flags=flags)

    def count_while_killing(self, rank, *flags):
        os.mkfifo(self.directory / "pipe")
        with self.started([*launcher(3), *flags, "sh", "-c", 'echo $$ >pid$RELAY_RANK; exec "$@"',
                           "-", KMER, "count", "pipe", "--dump", "dump"]) as job:
            with open(self.directory / "pipe", "r+b", buffering=0) as pipe:
                # More than a pipe holds, so the copying has begun.
                pipe.write(b"\n" * (2 << 20) + self.text[:-5000])
                os.kill(int(self.read(f"pid{rank}")), signal.SIGKILL)
                self.assertTrue(any("lost rank" in line for line in job.stderr))
                pipe.write(self.text[-5000:])
            errors = job.stderr.read()
            return job.wait(), errors

    def test_the_copying_goes_on_after_another_process_is_lost(self):
        self.assertEqual(self.count_while_killing(1)[0], 0)
        self.assert_counted(self.reads)

    def test_nobody_counts_the_rest_of_a_pipe_whose_reader_is_lost(self):
        status, errors = self.count_while_killing(0, "--restart")
        self.assertIn("no process that is left can read pipe", errors)
        self.assertNotEqual(status, 0)
        self.assertNotIn("dump", self.files())

    def test_refusals(self):
        self.refuses("other nodes would go uncounted", "-", script=self.PIPED, shape=(2, 2))
        self.refuses("standard input is given twice", "-", "-", script=self.PIPED)
        self.refuses("standard input, record 2: .*truncated", "-", script='head -6 in.fq | "$@"')
        self.refuses(r"a copy of standard input in absent \(TMPDIR\)", "-", script=self.PIPED,
                     each='TMPDIR=absent exec "$@"')
        self.refuses("only rank 0 reads pipes", "pipe", each='cd $RELAY_RANK && exec "$@"',
                     script='mkdir 0 1 2; mkfifo {0,1,2}/pipe; cat a.fq >0/pipe & "$@"')


class OwnFiles(InputTest):
    """Two nodes of four processes work in folders of their own."""

    NODES = {"each": 'cd $((RELAY_RANK / 4)) && exec "$@"', "shape": (8, 2)}
    NAMES = ("a.fq", "b.fa.gz", "c.fa", "both.fa")

    def setUp(self):
        super().setUp()
        for node in "01":
            (self.directory / node).mkdir()
            self.write(f"{node}/both.fa", fasta(self.reads[3::4]))
        self.write("0/a.fq", fastq(self.reads[0::4]))
        self.write("1/b.fa.gz", gzip.compress(fasta(self.reads[1::4]).encode()))
        self.write("1/c.fa", fasta(self.reads[2::4]))

    def test_every_file_counts_once(self):
        for flags in ((), ("--kill", "4@counting"),
                      ("--updates", "--resume", "--kill", "0@reading")):
            self.check(*self.NAMES, *flags, **self.NODES)

    def test_a_node_shares_out_its_own_gzipped_file(self):
        packed = pathlib.Path(REAL_READS).read_bytes()
        self.write("1/real.gz", packed)
        self.assertIn("read by 8", self.count("-k", 9, "a.fq", "real.gz", **self.NODES).stderr)
        self.kmer("count", "-k", 9, "0/a.fq", REAL_READS, "--dump", "expected")
        self.assert_same_lines(self.read("dump"), self.read("expected"))
        (self.directory / "dump").unlink()
        self.write("1/real.gz", packed[:-8] + b"1234" + packed[-4:])
        self.refuses("real.gz, record .*damaged", "-k", 9, "a.fq", "real.gz", **self.NODES)

    def test_the_loss_of_the_only_node_with_a_file_is_an_error(self):
        self.refuses_after_the_loss("b.fa.gz", *self.NAMES, "--kill", "1@counting", shape=(2, 2),
                                    each='cd $RELAY_RANK && exec "$@"')

    def test_a_replacement_with_an_old_or_emptied_disk_only_drops_out(self):
        self.write("in.fq", self.text)
        self.write("empty", "")
        for rank, change in ((0, "sed -i 1d list"), (2, "sed -i 1d list"), (0, "rm -r out")):
            with self.subTest(rank=rank, change=change):
                self.succeed(["bash", "-c", "rm -rf 0 1 2; for n in 0 1 2; do mkdir -p $n/out;"
                              "printf '../%s\\n' empty in.fq >$n/list; done"])
                result = self.attempt([*launcher(3), "--restart", "sh", "-c",
                                       f'cd $RELAY_RANK; [ -e ran ] && {change}; >ran; exec "$@"',
                                       "-", KMER, "count", "@list", "--dump", "out/dump", "--kill",
                                       f"{rank}@counting"])
                self.assertIn("goes on without it", result.stderr)
                next(self.directory.glob("*/out/dump")).rename(self.directory / "dump")
                self.assert_counted(self.reads)

    def test_refusals(self):
        self.refuses("cannot open absent", *self.NAMES, "absent", **self.NODES)
        self.write("1/again.fq", self.read("0/a.fq"))
        self.refuses("given twice", *self.NAMES, "again.fq", **self.NODES)
        self.refuses("cannot open 1/a.fq", each='exec "$@" $RELAY_RANK/a.fq', shape=(2, 2),
                     flags=["--commands-differ"])


if __name__ == "__main__":
    unittest.main()
