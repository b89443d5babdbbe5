"""What the documents name exists, and what exists is named in them."""

import functools
import re
import subprocess
import sys
import unittest

from markdown import Page
from programs import SOURCE
from user import BUILD

PROGRAMS = ["relay run", "relay plan", "relay status", "relay report", "relay inspect", "relay-bench",
            "relay-chaos run", "relay-chaos client", "relay-chaos check",
            "relay-kmer count", "relay-kmer unitigs"]
# Public only so that one of Relay's templates can reach another, and what operator() looks like.
PLUMBING = {"place_of", "value_at", "answer_at", "walk_guard", "whereabouts_of", "is_large",
            "prefetch", "narrow_down", "follow", "layout", "cost_of_bytes", "partition_map", "ranks", "key_of",
            "drop_entries", "buffered_table", "operator", "bool",
            "erase_at", "initial", "reserve_share_of", "settle",
            "is_packed", "packed_bytes", "readable_runs", "runs", "seal_runs",
            "has_only_grown", "is_in_phase",
            "relay_fields", "relay_field_names", "relay_list_every_field"}


def folders(parent):
    """Without hidden ones, and those that building leaves in the checkout."""
    return [path for path in parent.iterdir()
            if path.is_dir() and not re.match(r"\.|build|__pycache__|.*\.egg-info", path.name)]


def all_pages():
    below = [path for folder in folders(SOURCE) for path in folder.rglob("*.md")]
    return [Page(path) for path in [*SOURCE.glob("*.md"), *below]]


def user_pages():
    return [Page(path) for path in [SOURCE / "README.md", *SOURCE.glob("docs/*.md")]]


def code_of(*names):
    return "".join(path.read_text() for name in names for path in (SOURCE / name).rglob("*.[ch]pp"))


def words_quoted_in(name):
    return set(re.findall(r"\w+", " ".join(Page(SOURCE / name).quoted())))


def public_names(header):
    """Types, calls, fields and enumerators, told apart by how clang-format lays them out."""
    code = header.read_text()
    code = re.sub(r"^namespace detail \{.*?^\}  // namespace detail$", "", code, flags=re.M | re.S)
    code = re.sub(r"^ (private|protected):.*?^\};", "", code, flags=re.M | re.S)
    code = re.sub(r" *//.*|\[\[.*?\]\] ", "", code)
    patterns = [r"^(?:class|struct|enum class) (\w+)[^;\n]*\{", r"^(?:using|concept) (\w+)",
                r"^  (?!return|using|static_assert)\w[^=(\n]* (\w+)\(",
                r"^  (?!return|using|static)\w[^=(\n]* (\w+)(?: = .*)?;", r"^  (\w+),$"]
    return {name for pattern in patterns for name in re.findall(pattern, code, re.M)}


@functools.cache
def flags_of(program):
    name, *command = program.split()
    usage = subprocess.run([BUILD / "bin" / name, *command, "--help"], check=True, text=True,
                           capture_output=True).stdout
    return set(re.findall(r"--?[a-z][\w-]*", usage))


class Links(unittest.TestCase):
    def test_every_link_leads_to_a_file_and_a_heading(self):
        for page in all_pages():
            for path, anchor in page.local_links():
                with self.subTest(page=page.path, link=path, anchor=anchor):
                    self.assertTrue(path.exists())
                    if anchor:
                        self.assertIn(anchor, Page(path).anchors())

    def test_the_index_lists_every_page(self):
        index = Page(SOURCE / "docs/README.md")
        listed = {index.path, *(path for path, _ in index.local_links())}
        self.assertEqual(set(SOURCE.glob("docs/*.md")) - listed, set())


class Names(unittest.TestCase):
    def test_the_reference_has_every_public_name(self):
        headers = [path for path in (SOURCE / "include/relay").rglob("*.hpp")
                   if "detail" not in path.relative_to(SOURCE).parts and path.name != "window.hpp"]
        names = set().union(*map(public_names, headers))
        self.assertLessEqual({"Job", "regroup", "max_nap", "broken_link"}, names)
        self.assertEqual(names - PLUMBING - words_quoted_in("docs/reference.md"), set())

    def test_the_reference_has_every_variable_and_no_other(self):
        read = set(re.findall(r'"(RELAY_[A-Z_]+)"', code_of("src", "tools/relay")))
        named = {word for word in words_quoted_in("docs/reference.md") if word.startswith("RELAY_")}
        self.assertEqual(read, named - {"RELAY_FIELDS"})  # That one is a macro.

    def test_the_architecture_has_every_folder_and_no_other(self):
        quoted = Page(SOURCE / "docs/architecture.md").quoted()
        named = {SOURCE / text for text in quoted if text.endswith("/")}
        self.assertEqual({path for path in named if not path.is_dir()}, set())
        parents = ["apps", "bindings", "src", "tests", "tools"]
        present = {path for parent in parents for path in folders(SOURCE / parent)}
        self.assertEqual(present - named, set())

    def test_troubleshooting_quotes_real_messages(self):
        code = re.sub(r'"\s+"', "", code_of("src", "tools/relay"))
        text = Page(SOURCE / "docs/troubleshooting.md").text
        cells = re.findall(r"^\| (`.*?) \|", text, re.M)
        messages = re.findall(r"`(.*?)`", " ".join(cells))
        self.assertTrue(messages)
        self.assertEqual([message for message in messages if message not in code], [])

    def test_commands_that_are_not_run_have_real_flags(self):
        any_program = f"({'|'.join(PROGRAMS)})"
        for page in user_pages():
            for line in page.indented_lines():
                _, *parts = re.split(any_program, re.split(r" [#|] ", line)[0])
                for program, arguments in zip(parts[::2], parts[1::2]):
                    with self.subTest(page=page.path, line=line):
                        flags = set(re.findall(r" (--?[a-z][\w-]*)", arguments))
                        self.assertEqual(flags - flags_of(program), set())


class OpenBugs(unittest.TestCase):
    def test_the_rows_the_cases_and_the_journal_name_the_same(self):
        def numbers(pattern, name):
            found = re.findall(pattern, (SOURCE / name).read_text(), re.M)
            return {int(number) for text in found for number in text.split(",")}

        rows = numbers(r"^\| ([\d, ]+) \|", "tests/known_bugs/README.md")
        self.assertEqual(numbers(r"^ *add_known_\w+\((\d+) ", "tests/known_bugs/CMakeLists.txt"), rows)
        self.assertEqual(numbers(r"^\| \[(\d+)\].*open\) \|$", "journal/bugs/README.md"), rows)


class Figures(unittest.TestCase):
    def test_the_tables_show_the_kept_runs(self):
        subprocess.run([sys.executable, SOURCE / "bench/results/publish.py", "--check"], check=True)


if __name__ == "__main__":
    unittest.main()
