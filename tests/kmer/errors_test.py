"""Every mistake gives one clear error, stops all processes, and leaves no output."""

import bz2
import gzip
import lzma
import os
import pathlib
import random
import resource
import unittest
import zipfile

from harness import KMER, KmerTest
from programs import finish, launcher, new_job, program, reserve_port, skip_case
from reads import (REAL_READS, bgzf, bgzf_block, bgzf_of_pieces, fasta, fastq, illumina_record,
                   random_bases)


class ErrorTest(KmerTest):
    def refuses(self, pattern, *arguments, shape=(5, 2), **options):
        before = self.files()
        result = self.attempt([*launcher(*shape), KMER, *arguments], **options)
        self.assert_one_error(result, pattern)
        self.assertEqual(self.files(), before)

    def with_own_mounts(self, script, *arguments):
        """Runs a script in a mount namespace of its own, with the job's command as "$@"."""
        if self.attempt(["unshare", "-rm", "true"]).returncode != 0:
            skip_case(self, "mount namespaces are not allowed here")
        return self.attempt(["unshare", "-rm", "sh", "-c", script, "sh", *launcher(4, 2), KMER,
                             *arguments])


class BadInput(ErrorTest):
    def setUp(self):
        super().setUp()
        rng = random.Random(3)
        self.reads = [random_bases(rng, 100) for _ in range(2000)]
        self.lines = fastq(self.reads).splitlines(keepends=True)

    def refuses_content(self, content, pattern, *flags):
        self.refuses(pattern, "count", self.write("bad", content), "--histo", "h", "--dump", "d",
                     *flags)

    def with_line(self, record, line, text):
        lines = self.lines.copy()
        lines[4 * (record - 1) + line] = text
        return "".join(lines)

    def test_fastq_cut_in_each_line_of_a_record(self):
        for line in range(4):
            text = "".join(self.lines[:4 * 1500 + line + 1])[:-2]
            self.refuses_content(text, "bad, record 1501: .*truncated")

    def test_malformed_fastq_names_the_record_in_any_share(self):
        for record in (2, 401, 1000, 2000):
            self.refuses_content(self.with_line(record, 0, "read\n"),
                                 f"bad, record {record}: it starts with 'r', not '@'")
        self.refuses_content(self.with_line(900, 3, "I" * 101 + "\n"), "record 900: .*qualities")
        self.refuses_content(self.with_line(901, 3, "I" * 99 + "\n"), "record 901: .*qualities")
        self.refuses_content(self.with_line(902, 2, ""), r"record 902: it has no '\+' line")

    def test_an_error_in_the_middle_of_a_phase_of_updates(self):
        self.refuses_content(self.with_line(1500, 0, "read\n"), "bad, record 1500", "--updates")

    def test_the_first_of_several_faults_is_reported(self):
        self.reads[700] = self.reads[1300] = self.reads[1900] = "ACGT\0\0ACGT"
        self.refuses_content(fasta(self.reads, 60), "bad, record 701: .*byte 0x00")

    def test_truncated_and_damaged_gzip(self):
        packed = gzip.compress("".join(self.lines).encode())
        self.refuses_content(packed[:len(packed) // 2], r"bad, record \d+: .*truncated")
        self.refuses_content(packed[:-4], r"bad, record \d+: .*truncated")
        self.refuses_content(packed[:-8] + b"1234" + packed[-4:], r"bad, record \d+: .*damaged")
        self.refuses_content(packed + b"rubbish", r"bad, record \d+: .*damaged")

    def test_faults_in_a_gzipped_file_that_is_split(self):
        packed = pathlib.Path(REAL_READS).read_bytes()
        self.refuses_content(packed[:3_000_000], r"bad, record \d{5}: .*truncated")
        self.refuses_content(packed[:-8] + b"1234" + packed[-4:], "bad, record .*damaged")
        self.refuses_content(packed[:2_000_000] + bytes(99) + packed[2_000_099:], "bad, record")

    def test_bgzf_without_its_end_block(self):
        text = "".join(self.lines).encode()
        self.refuses_content(bgzf(text), r"bad, record \d+: .*end block.*truncated")
        self.refuses_content(bgzf(text) + bytes(99), "end block")
        self.refuses_content(gzip.compress(text) + bgzf(text), "end block")
        self.refuses_content(bgzf(text) + gzip.compress(text), "end block")
        self.refuses_content(bgzf(text) * 30, "end block")

    def test_bgzf_cut_after_a_full_block(self):
        """A killed bgzip leaves full blocks. These end with a record, so no parser can tell."""
        record = f"@{'r' * 49}\n{{}}\n+\n{'I' * 100}\n"
        text = "".join(record.format(read) for read in self.reads[:6 * 256]).encode()
        self.assertEqual(len(text), 6 * 65280)
        self.refuses_content(bgzf(text), r"bad, record \d+: .*end block.*truncated")
        self.refuses_content(bgzf(text) + bytes(99), "end block")
        self.refuses_content(gzip.compress(text) + bgzf(text), "end block")
        self.refuses_content(bgzf(text) + gzip.compress(text), "end block")
        self.refuses_content(bgzf(text) * 30, "end block")
        self.refuses_content(bgzf(fasta(self.reads).encode()), "end block")
        self.refuses_content(bgzf(text[:-50]), "truncated")

    def test_every_cut_of_bgzf_whose_blocks_end_with_lines(self):
        records = [fastq([read]) for read in self.reads]
        for pieces in (self.lines, records):
            blocks = bgzf_of_pieces(pieces, 65280)
            for count in range(1, len(blocks)):
                self.refuses_content(b"".join(blocks[:count]), "end block")

    def test_every_cut_of_bgzf_with_long_records(self):
        """samtools ends its blocks with records, so they are short by up to one of those."""
        rng = random.Random(5)
        records = [fastq([random_bases(rng, rng.randrange(1000, 12000))]) for _ in range(25)]
        blocks = bgzf_of_pieces(records, 65280)
        for count in range(1, len(blocks)):
            self.refuses_content(b"".join(blocks[:count]), r"end block.*zcat FILE \| gzip")

    def illumina_block(self, size, run=45):
        """Its first record takes 400 bytes."""
        count, rest = divmod(size, 400)
        sizes = [400] * (count - 1) + [400 + rest]
        text = "".join(illumina_record(read, run, own) for read, own in zip(self.reads, sizes))
        return bgzf_block(text.encode())

    def test_every_cut_of_bgzf_with_illumina_records(self):
        """As `samtools fastq -i` leaves them, and as a bgzip that ends its blocks with lines."""
        records = [illumina_record(read[:30 + at % 70]) for at, read in enumerate(self.reads)]
        blocks = bgzf_of_pieces(records, 65280)
        for count in range(1, len(blocks)):
            self.refuses_content(b"".join(blocks[:count]), "end block")
        header, rest = records[0].split("\n", 1)
        pieces = [header + "\n", rest, *records[1:4]]
        self.refuses_content(b"".join(bgzf_block(piece.encode()) for piece in pieces), "end block")

    def test_no_size_of_block_excuses_the_end_block(self):
        """A killed bcl2fastq leaves what one that has finished does."""
        block_of, full = self.illumina_block, self.illumina_block(65000)
        for before in (block_of(400), block_of(65280), block_of(65281), block_of(65494) + full * 30,
                       block_of(65536), block_of(65400) + bgzf_block(b""), block_of(400, run=44),
                       block_of(65400) + gzip.compress(b"@r\nA\n+\nI\n")):
            self.refuses_content(before + full, "end block.*bcl2fastq.*--allow-no-end-block")
        short, other = block_of(400), bgzf_block(b"@r\nA\n+\nI\n")
        for before in (block_of(64881), block_of(65495), block_of(65498), block_of(65400, run=44)):
            self.refuses_content(before + full, "end block")
        for packed in (short, block_of(65495) + short, block_of(65498) + short, block_of(63233),
                       block_of(65536) + short, other + short * 31, short + full * 1024):
            self.refuses_content(packed, "end block")
        self.refuses_content(bgzf_block(b">r\n" + b"A" * 65400 + b"\n"), "end block")

    def test_no_size_of_block_excuses_it_for_other_headers(self):
        def block_of(size):
            return bgzf_block(b"@" + b"r" * (size - 8) + b"\nA\n+\nI\n")

        short = block_of(100)
        for before in (block_of(65280), block_of(65495), block_of(65498), block_of(65536),
                       block_of(65400) + bgzf_block(b""), block_of(65400) + short * 31,
                       block_of(65400) + gzip.compress(b"@r\nA\n+\nI\n"),
                       block_of(65281), block_of(65494) + short * 30):
            self.refuses_content(before + short, "end block")

    def test_cut_bgzf_that_was_joined_to_that_of_bcl2fastq(self):
        cut = bgzf_of_pieces([fastq([read]) for read in self.reads], 65280)[0]
        self.refuses_content(self.illumina_block(65400) + cut, "end block")

    def test_the_flag_excuses_the_end_block_in_any_range_and_no_other_cut(self):
        packed = self.illumina_block(65494) * 200 + self.illumina_block(65200) * 200
        self.kmer("count", "-k", 1, self.write("in.gz", packed), "--allow-no-end-block", shape=(6, 1))
        for cut in (packed[:-99], packed + bgzf_block(b"@r\nA\n")):
            self.refuses_content(cut, "truncated", "-k", 1, "--allow-no-end-block")

    def test_bcl2fastq_writes_no_end_block(self):
        """Its blocks have whole records, and the last may be of any size."""
        records = [illumina_record(read, size=300) for read in self.reads]
        blocks = bgzf_of_pieces(records, 65494)
        as_full_as_bgzip = bgzf_of_pieces(records, 65280)[:1]
        for some in (blocks, blocks[:3], blocks[:1], blocks + as_full_as_bgzip, blocks * 30,
                     [*blocks, gzip.compress(records[0].encode()), *blocks]):
            packed = b"".join(some)
            self.kmer("count", "-k", 5, self.write("in.gz", packed), "--dump", "dump",
                      "--allow-no-end-block")
            self.kmer("count", "-k", 5, self.write("in.fq", gzip.decompress(packed)), "--dump", "right")
            self.assert_same_lines(self.read("dump"), self.read("right"))

    def test_bgzf_whose_last_range_starts_in_its_last_block(self):
        """No range can start in a stored block."""
        rng = random.Random(1)
        texts = [fasta([random_bases(rng, 60_000)]).encode() for _ in range(69)]
        packed = b"".join(bgzf_block(text, 0 if 60 <= at < 68 else 1) for at, text in enumerate(texts))
        for rest in (b"", gzip.compress(b">r\nA\n")):
            self.refuses("end block", "count", "-k", 1, self.write("in.gz", packed + rest),
                         shape=(4, 1))
        self.kmer("count", "-k", 1, self.write("in.gz", packed + bgzf_block(b"")), shape=(4, 1))

    def test_zeros_between_gzip_members(self):
        packed = gzip.compress("".join(self.lines).encode())
        self.refuses_content(packed + bytes(99) + packed, "damaged")

    def test_zeros_that_begin_in_a_header(self):
        for text, start in ((fasta(self.reads), ">read"), (fastq(self.reads), "@read"),
                            (fastq(self.reads), "\n+")):
            begin, end = (text.index(start, at) + 2 for at in (50_000, 150_000))
            self.refuses_content(text[:begin] + "\0" * (end - begin) + text[end:], "0x00.*damaged")

    def test_other_formats(self):
        self.refuses_content("ACGT\n", "bad, record 1: .*Give FASTA or FASTQ")

    def test_lines_that_end_in_a_carriage_return_alone(self):
        self.refuses_content(fasta(self.reads).replace("\n", "\r"), "bad, record 1: .*CRLF")

    def test_such_lines_after_those_of_a_sound_file(self):
        for form in (fasta, fastq):
            sound = form(self.reads)
            for rest in ("", sound):
                self.refuses_content(sound + form(self.reads[:9]).replace("\n", "\r") + rest,
                                     "bad, record 2001: .*CRLF")

    def test_missing_files_and_folders(self):
        self.refuses("cannot open absent on .*No such file", "count", "absent")
        (self.directory / "folder").mkdir()
        self.refuses("folder is not a regular file", "count", "folder")


class BadArguments(ErrorTest):
    def test_bad_k(self):
        for k in (0, 128, -1, "x"):
            self.refuses("-k: must be a whole number from 1 to 127", "count", "-k", k, REAL_READS)
        self.refuses("from 2 to 127", "unitigs", "--min-count", 2, "-k", 1, REAL_READS, "-o", "out.fa")

    def test_a_leading_zero_does_not_make_a_number_octal(self):
        self.write("in.fa", fasta(["A" * 18] * 9 + ["C" * 18] * 10))
        result = self.attempt([KMER, "count", "-n", 1, "in.fa", "-k", "017", "--min-count", "019",
                               "--dump", "d"])
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertEqual((self.directory / "d").read_text(), "C" * 17 + " 20\n")

    def test_a_drill_and_a_memory_limit_are_decimal_too(self):
        self.write("in.fa", fasta(["A" * 40]))
        result = self.kmer("count", "in.fa", "--kill", "010@counting", shape=(11, 1))
        self.assertIn("lost rank 10 ", result.stderr)
        self.refuses("give RANK@STEP", "count", "in.fa", "--kill", "0x1@counting")
        self.kmer("count", "in.fa", "--max-memory", "09G")

    def test_bad_outputs(self):
        self.refuses("must end in .fa", "unitigs", "--min-count", 2, REAL_READS, "-o", "out.txt")
        self.refuses("cannot create absent/h", "count", REAL_READS, "--histo", "absent/h")
        os.mkfifo(self.directory / "pipe")
        self.refuses("pipe is not a regular file", "count", REAL_READS, "--dump", "pipe")
        self.write("in", ">a\nA\n")
        self.refuses("would overwrite", "count", "in", "--dump", "./in")

    def test_bad_ratios(self):
        words = ("unitigs", "--min-count", 2, REAL_READS, "-o", "u.fa", "--clean-ratio")
        for ratio in (0, -1, 1.5, "nan", "x"):
            self.refuses("--clean-ratio", *words, ratio, "--clean")
        self.refuses("requires --clean", *words, 0.5)

    def test_an_empty_name(self):
        for flag in ("--dump", "--histo", "--plot"):
            self.refuses("the name is empty", "count", REAL_READS, flag, "")
        self.refuses("the name is empty", "unitigs", "--min-count", 2, REAL_READS, "-o", "u.fa", "--checkpoint", "")

    def test_a_flag_in_place_of_a_name(self):
        self.refuses("a name is missing before --clean", "unitigs", "--min-count", 2, REAL_READS, "-o", "u.fa",
                     "--checkpoint", "--clean")
        self.refuses("a name is missing before -q", "count", REAL_READS, "--plot=", "-q")

    def test_a_name_in_brackets_is_no_list(self):
        self.write("in.fa", ">a\nA\n")
        self.refuses(r"\[in.fa\]", "count", "[in.fa]")

    def test_parts_with_a_name_that_no_manifest_can_hold(self):
        self.refuses("must be UTF-8", "count", REAL_READS, "--parts", "--dump", "caf\udce9")

    def test_a_name_that_is_too_long_fails_before_anything_is_published(self):
        self.refuses("too long", "count", REAL_READS, "--dump", "d", "--histo", "h" * 256)
        self.refuses("too long", "count", REAL_READS, "--dump", "d" * 250, "--parts")

    def test_so_does_a_path_that_has_no_room_for_the_hidden_name(self):
        folder = self.directory.resolve()
        while (room := 4084 - len(str(folder))) > 0:
            folder /= "x" * (room if room < 250 else 200)
        folder.mkdir(parents=True)
        self.refuses("too long", "count", REAL_READS, "--dump", "d", "--histo", folder / "h")

    def test_a_stream_is_no_output_even_if_it_goes_to_a_file(self):
        self.write("in.fa", fasta(["A" * 40]))
        (self.directory / "link").symlink_to("/dev/fd/1")
        for name in ("/dev/stdout", "/proc/self/fd/1", "link"):
            with open(self.directory / self.write("log", "earlier\n"), "a") as log:
                result = self.attempt([KMER, "count", "-n", 1, "in.fa", "--histo", name], stdout=log)
            self.assertEqual(self.read("log"), "earlier\n")
            self.assert_one_error(result, f"{name} is not a regular file")

    def test_parts_and_their_manifest_overwrite_nothing(self):
        for name in ("q.manifest", "./q.g0.part00001", "q.0123456789ab.g0.part00001"):
            self.refuses("would overwrite", "count", REAL_READS, "--dump", "q", "--parts",
                         "--histo", name)
            self.write(name, ">a\nA\n")
            self.refuses("would overwrite", "count", name, "--dump", "q", "--parts")

    def test_a_mistake_on_the_second_host_alone(self):
        self.write("in", ">a\nA\n")
        meeting = f"127.0.0.1:{reserve_port(self)}"
        naming = new_job() | {"RELAY_COMMANDS_DIFFER": "1"}

        def host(rank, histogram):
            return self.started(
                [program("relay"), "run", "-n", 2, "--no-pin", "--nodes", 2, "--node-rank", rank,
                 "--rendezvous", meeting, KMER, "count", "in", "--histo", histogram],
                variables={"RELAY_SECRET": "0123456789abcdef" * 2, **naming})

        with host(0, "h") as first, host(1, "in") as second:
            self.assertEqual(finish(second).stderr.count("would overwrite"), 1)
            self.assertNotEqual(finish(first).returncode, 0)

    def test_so_under_the_other_launchers(self):
        for size, rank, on_host in (
                ("OMPI_COMM_WORLD_SIZE", "OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_LOCAL_RANK"),
                ("PMI_SIZE", "PMI_RANK", "MPI_LOCALRANKID"),
                ("SLURM_STEP_NUM_TASKS", "SLURM_PROCID", "SLURM_LOCALID")):
            sign = {"MPI_LOCALNRANKS": "2"} if size == "PMI_SIZE" else {}
            for index, messages in ((0, 1), (1, 0)):
                result = self.attempt([KMER, "count", "-k", 0, REAL_READS], variables={
                    size: "4", rank: str(2 + index), on_host: str(index), "RELAY_JOB_NAME": "j",
                    **sign})
                self.assertEqual((result.returncode, result.stderr.count("-k: must")), (2, messages))

    def test_processes_with_different_outputs(self):
        for first, others in (("--histo h", ""), ("--plot p.svg", ""),
                              ("--parts --dump d", "--parts --dump e")):
            script = f'[ $RELAY_RANK = 0 ] && exec "$@" {first}; exec "$@" {others}'
            result = self.attempt([*launcher(2), "--commands-differ", "sh", "-c", script, "-", KMER,
                                   "count", REAL_READS])
            self.assert_one_error(result, "other options")
            self.assertEqual(self.files(), set())

    def test_processes_with_different_options(self):
        script = f'exec "{KMER}" count -k $((21 + RELAY_RANK / 2)) {REAL_READS}'
        self.assert_one_error(self.attempt([*launcher(3), "--commands-differ", "sh", "-c", script]),
                              "rank 2 .* has other options")


class Replacing(ErrorTest):
    def setUp(self):
        super().setUp()
        self.reads = [random_bases(random.Random(seed), 60) for seed in range(20)] * 2
        self.write("a_R2.fq", fastq(self.reads))

    def keeps(self, name, *arguments):
        before = (self.directory / name).read_bytes()
        self.refuses(f"{name} on .* looks like reads.*--force", *arguments)
        self.assertEqual((self.directory / name).read_bytes(), before)

    def test_reads_survive_any_output_whose_name_was_forgotten(self):
        for name in ("a_R1.fa", "a_R1"):
            self.write(name, fasta(self.reads))
        self.keeps("a_R1.fa", "unitigs", "--min-count", 2, "-o", "a_R1.fa", "a_R2.fq")
        for flag in ("--histo", "--plot", "--dump"):
            with self.subTest(flag):
                self.keeps("a_R1", "count", flag, "a_R1", "a_R2.fq")
                self.refuses("Is its name missing", "count", flag, "a_R1.fa", "a_R2.fq")
                self.assertEqual(self.read("a_R1.fa"), fasta(self.reads))

    def test_reads_are_known_by_their_content(self):
        text = fastq(self.reads).encode()
        for content in (text, text[:70], b"\r\n\n" + text, b"\xef\xbb\xbf" + text,
                        gzip.compress(text), bz2.compress(text), lzma.compress(text)):
            with self.subTest(content[:8]):
                self.keeps(self.write("old", content), "count", "--histo", "old", "a_R2.fq")
        (self.directory / "link").symlink_to("old")
        self.keeps("link", "count", "--histo", "link", "a_R2.fq")

    def test_so_is_whatever_is_not_text(self):
        with zipfile.ZipFile(self.directory / "old", "w", zipfile.ZIP_DEFLATED) as archive:
            archive.writestr("a.fq", fastq(self.reads))
        zipped = (self.directory / "old").read_bytes()
        # The others begin as lz4, compress, 7-Zip and pzstd do.
        for content in (zipped, b"\x04\x22\x4d\x18\x64\x40", b"\x1f\x9d\x90\x3e",
                        b"7z\xbc\xaf\x27\x1c", b"\x50\x2a\x4d\x18\x04\x00"):
            with self.subTest(content[:4]):
                self.keeps(self.write("old", content), "count", "--histo", "old", "a_R2.fq")

    def test_the_statistics_replace_no_input_and_no_output(self):
        for name, outputs in (("a_R2.fq", "--histo h"), ("./h", "--histo h"),
                              ("d.manifest", "--dump d --parts")):
            with self.subTest(name):
                self.refuses("would overwrite", "count", *outputs.split(), "a_R2.fq",
                             variables={"RELAY_STATS": name})
                self.assertEqual(self.read("a_R2.fq"), fastq(self.reads))

    def test_reads_survive_parts_and_their_manifest(self):
        self.write("q.manifest", fastq(self.reads))
        self.keeps("q.manifest", "count", "--dump", "q", "--parts", "a_R2.fq")
        # No part takes a name that is in use, and no older part goes if it holds reads by now.
        self.kmer("count", "--dump", "p", "--parts", "a_R2.fq", shape=(5, 2))
        names = ["p.g0.part00003", *(path.name for path in self.directory.glob("p.*.part00003"))]
        for name in names:
            self.write(name, fastq(self.reads))
        self.kmer("count", "--dump", "p", "--parts", "a_R2.fq", shape=(5, 2))
        self.assertEqual([self.read(name) for name in names], [fastq(self.reads)] * 2)

    def test_another_users_link_in_a_folder_that_is_open_to_all_is_not_followed(self):
        self.write("mine", "precious")
        self.directory.chmod(0o1777)
        (self.directory / "link").symlink_to("mine")
        try:
            os.lchown(self.directory / "link", 1234, 1234)
        except OSError:
            skip_case(self, "files can't be given away here")
        self.refuses("another user's link", "count", "--histo", "link", "a_R2.fq")
        self.assertEqual(self.read("mine"), "precious")

    def test_another_users_file_in_a_sticky_folder_fails_before_anything_is_published(self):
        try:
            os.chown(self.directory / self.write("theirs", "old"), 1234, 1234)
            os.chown(self.directory, 2345, 2345)
        except OSError:
            skip_case(self, "files can't be given away here")
        self.directory.chmod(0o1777)
        result = self.attempt(["setpriv", "--bounding-set", "-fowner,-chown", *launcher(2), KMER,
                               "count", "a_R2.fq", "--dump", "d", "--histo", "theirs"])
        self.assertNotIn("d", self.files())
        self.assert_one_error(result, "theirs is another user's file")

    def test_a_run_replaces_its_own_earlier_outputs(self):
        for words in ("count --histo h --plot p --dump d", "unitigs --min-count 2 -o u.gfa", "unitigs --min-count 2 -o u.fa",
                      "unitigs --min-count 2 -o u.fa --parts"):
            for k in (21, 23):
                self.kmer(*words.split(), "-k", k, "a_R2.fq")
        self.assertRegex(self.read("u.fa"), "^>0 LN:i:60 KC:i:76 ")
        self.keeps(self.write("u", self.read("u.fa")), "count", "--histo", "u", "a_R2.fq")

    def test_force_replaces_reads_but_never_an_input(self):
        for name in ("a_R1", "a_R2"):
            self.write(name, fastq(self.reads))
        self.kmer("count", "--force", "--histo", "a_R1", "a_R2")
        self.assertEqual(self.read("a_R1"), "2 600\n")
        self.refuses("would overwrite", "count", "--force", "--histo", "a_R2", "a_R2")


class Mounts(ErrorTest):
    def test_a_folder_that_is_mounted_twice_hides_no_clash(self):
        for folder in ("in", "out"):
            (self.directory / folder).mkdir()
        reads = fasta(["ACGT" * 20])
        for name, flags in (("in/a", ("--dump", "out/a")),
                            ("in/b", ("--dump", "in/new", "--histo", "out/new")),
                            ("in/c.manifest", ("--dump", "out/c", "--parts"))):
            result = self.with_own_mounts('mount --bind in out && exec "$@"', "count", "--force",
                                          self.write(name, reads), *flags)
            self.assertEqual(self.read(name), reads)
            self.assert_one_error(result, "would overwrite")

    def test_a_mounted_file_fails_before_anything_is_published(self):
        self.write("h", "")
        self.write("outside", "")
        result = self.with_own_mounts('mount --bind outside h && exec "$@"', "count", REAL_READS,
                                      "--dump", "d", "--histo", "h")
        self.assertNotIn("d", self.files())
        self.assert_one_error(result, "h is a mounted file")


class Exhaustion(ErrorTest):
    def on_a_small_disk(self, older, *arguments):
        """Prints what is on the disk afterwards."""
        (self.directory / "disk").mkdir(exist_ok=True)
        return self.with_own_mounts(
            f'mount -t tmpfs -o size=256k none disk && cd disk && echo old >{older} && "$@"; '
            f"status=$?; ls -A; cat {older}; exit $status", *arguments)

    def test_a_full_disk_leaves_the_older_file(self):
        for arguments in (("count", "--dump"), ("count", "--parts", "--dump"), ("unitigs", "--min-count", 2, "-o")):
            with self.subTest(arguments):
                name = "out.fa" if arguments[0] == "unitigs" else "out.txt"
                result = self.on_a_small_disk(name, *arguments, name, REAL_READS, "--histo", "histo")
                self.assert_one_error(result, f"cannot write {name}.*No space left.*Make room")
                self.assertEqual(result.stdout, f"{name}\nold\n")

    def test_a_host_that_reports_itself_nearly_full(self):
        self.write("meminfo", "MemTotal: 8388608 kB\nMemAvailable: 104858 kB\n")
        script = 'mount --bind meminfo /proc/meminfo && exec "$@"'
        self.assert_one_error(self.with_own_mounts(script, "count", REAL_READS),
                              "too little memory.*the host has used 7.9 GiB of 8.0 GiB")
        overruled = self.with_own_mounts(script, "count", REAL_READS, "--max-memory", "1G")
        self.assertEqual(overruled.returncode, 0, overruled.stderr)

    def test_a_control_group_that_reports_itself_nearly_full(self):
        for folder, limit_file, key in (("max", "memory.max", "anon"),
                                        ("high", "memory.high", "anon"),
                                        ("v1/memory", "memory.limit_in_bytes", "total_rss")):
            (self.directory / folder).mkdir(parents=True)
            self.write(f"{folder}/memory.max", "max\n")
            self.write(f"{folder}/{limit_file}", f"{100 << 20}\n")
            self.write(f"{folder}/memory.stat", f"file 1\n{key} {99 << 20}\n")
            script = f'mount --bind {folder.split("/")[0]} /sys/fs/cgroup && exec "$@"'
            self.assert_one_error(self.with_own_mounts(script, "count", REAL_READS),
                                  "too little memory.*control group has used 99.0 MiB of 100.0 MiB")

    def test_max_memory(self):
        self.refuses("too little memory.*12.0 MiB of --max-memory", "unitigs", "--min-count", 1,
                     REAL_READS, "-o", "out.fa", "--max-memory", "12M", shape=(2, 1))

    def test_max_memory_holds_during_a_commit(self):
        """The counters fit the limit, and their commit would take as much again."""
        letters = bytes(b"ACGT"[byte % 4] for byte in range(256))
        self.write("big.fa", b">r\n" + random.Random(1).randbytes(15_000_000).translate(letters))
        with self.started([*launcher(2), KMER, "count", "big.fa", "--updates", "--resume",
                           "--max-memory", "300M"]) as job:
            errors = job.stderr.read()
            usage = os.wait4(job.pid, 0)[2]
        self.assertIn("too little memory", errors)
        self.assertLess(usage.ru_maxrss // 1024, 450)

    def test_no_allocation_passes_max_memory(self):
        """A table that doubles is filled between two checks."""
        letters = bytes(b"ACGT"[byte % 4] for byte in range(256))
        self.write("big.fa", b">r\n" + random.Random(1).randbytes(15_000_000).translate(letters))
        for limit in range(140, 300, 20):
            with self.started([*launcher(1), KMER, "count", "big.fa", "--updates", "--resume",
                               "--max-memory", f"{limit}M"]) as job:
                errors = job.stderr.read()
                usage = os.wait4(job.pid, 0)[2]
            self.assertRegex(errors, f"too little memory.*{limit}.0 MiB of --max-memory")
            self.assertLess(usage.ru_maxrss // 1024, limit + 4)

    def test_max_memory_is_named_when_relay_allocates(self):
        self.write("big.fa", fasta([random_bases(random.Random(4), 4_000_000)]))
        for limit in (40, 60):
            self.refuses(f"too little memory.*{limit}.0 MiB of --max-memory. Allow more", "count",
                         "big.fa", "--updates", "--max-memory", f"{limit}M", shape=(1, 1))

    def test_a_refused_allocation(self):
        def limit_data():
            resource.setrlimit(resource.RLIMIT_DATA, (64 << 20, 64 << 20))

        self.write("big.fa", fasta([random_bases(random.Random(4), 6_000_000)]))
        self.refuses("too little memory.*refused an allocation", "count", "big.fa", "--updates",
                     "--histo", "histo", shape=(1, 1), preexec_fn=limit_data)
        # Of two, the first to be refused may be dropped before the other is refused too.
        before = self.files()
        result = self.attempt([*launcher(2), KMER, "count", "big.fa", "--updates", "--histo",
                               "histo"], preexec_fn=limit_data)
        self.assertLessEqual(result.stderr.count("Regrouping"), 1, result.stderr)
        result.stderr = "\n".join(line for line in result.stderr.splitlines()
                                  if "): ran out of memory" not in line)
        self.assert_one_error(result, "too little memory.*refused an allocation")
        self.assertEqual(self.files(), before)


if __name__ == "__main__":
    unittest.main()
