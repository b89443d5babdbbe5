"""The rows of the audit's table. README.md says where each promise is made."""

OUTCOMES = {
    "P1": "exactly once, unaltered, in its own epoch",
    "P2": "in push order",
    "P3": "done means all delivered",
    "P4": "survivors get the right reason and list",
    "P5": "a pause or a short cut only delays",
    "P6": "all that stay agree on each outcome",
    "P7": "progress, and nothing hangs",
    "P8": "items arrive without a close",
    "P9": "memory stays within the bound",
    "P10": "strangers and damage get nowhere",
    "regroup": "one view, by a majority of hosts only",
    "newcomers": "replacements and spares get in",
    "leaving": "leave, exit, abort and misuse are told",
    "states": "the table of states",
    "launcher": "exit codes, and processes go with it",
    "updates": "containers exact, or failed with the list",
    "kmer": "exact, and the same after losses",
    "output": "whole or absent; none from a minority",
    "checker": "the checker notices planted faults",
}

# A busy machine can break these, so they are counted apart.
TIMINGS = {
    "crash time": "a crash is told about 0.3 s later",
    "cut time": "a cut is told within the timeout + 2 s",
    "nap time": "advance returns within max_nap",
    "wait log": "a long wait logs the rank",
}

EVERY_RUN = ("P1", "P2", "P3", "P6", "P7", "P8", "states", "launcher")
