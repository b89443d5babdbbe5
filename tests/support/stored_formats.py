"""The directories that each release has written. They are in tests/state/formats/."""

import pathlib
import subprocess

from programs import temporary_folder

FORMATS = [1, 2, 3, 4, 5]
LATEST = FORMATS[-1]


def unpack(test, number, kind="format"):
    """Returns a folder of the test's own, with the contents of that format's archive."""
    folder = temporary_folder(test)
    archive = pathlib.Path(__file__).parents[1] / "state" / "formats" / f"{kind}-{number}.tar.gz"
    subprocess.run(["tar", "--no-same-owner", "-xzf", archive, "-C", folder], check=True)
    return folder


def format_of(directory):
    """Of its only commit."""
    (manifest,) = directory.glob("commit-*/manifest")
    return int(manifest.read_bytes().split(b"\n")[0].removeprefix(b"Relay commit, format "))
