"""The `relay` command of a pip installation: it becomes the launcher that the wheel carries."""

import os
import pathlib
import signal
import sys


def main():
    launcher = pathlib.Path(__file__).with_name("bin") / "relay"
    if not launcher.exists():
        sys.exit(f"There is no {launcher}. Install with pip, or use bin/relay of the build folder.")
    # Python ignores these two, and the job's processes would inherit that.
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    os.execv(launcher, ["relay", *sys.argv[1:]])


if __name__ == "__main__":
    main()
