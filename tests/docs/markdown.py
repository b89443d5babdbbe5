"""Reads as much of Markdown as the documents use: blocks of code, headings and links."""

import dataclasses
import pathlib
import re

FENCED = re.compile(r"^(?:<!-- (file: \S+|output) -->\n)? *```(\w*)\n(.*?)^ *```$", re.M | re.S)
INDENTED = re.compile(r"(?<=\n\n)(?: {4}.*\n|\n(?= {4}))+")


@dataclasses.dataclass
class Block:
    line: int
    language: str
    text: str
    file_name: str  # From <!-- file: NAME -->, or empty.
    is_output: bool


class Page:
    def __init__(self, path):
        self.path = pathlib.Path(path)
        self.text = self.path.read_text()
        self.unfenced = FENCED.sub("", self.text)

    def blocks(self):
        """The fenced ones, in order."""
        for match in FENCED.finditer(self.text):
            mark, language, text = match.groups(default="")
            yield Block(line=self.text.count("\n", 0, match.start(3)), language=language, text=text,
                        file_name=mark.partition("file: ")[2], is_output=mark == "output")

    def indented_lines(self):
        """With continued lines joined."""
        return "".join(INDENTED.findall(self.unfenced)).replace("\\\n", "").splitlines()

    def anchors(self):
        """As GitHub makes them from the headings."""
        headings = re.findall(r"^#+ (.*)", self.unfenced, re.M)
        return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}

    def local_links(self):
        """Pairs of a path and an anchor, which may be empty."""
        prose = re.sub(r"`[^`\n]*`", "", INDENTED.sub("", self.unfenced))
        for link in re.findall(r"\]\(([^)\s]+)\)", prose):
            if "://" not in link:
                file, _, anchor = link.partition("#")
                yield (self.path.parent / file if file else self.path).resolve(), anchor

    def quoted(self):
        """All that stands between backticks."""
        return re.findall(r"`([^`\n]+)`", self.unfenced)
