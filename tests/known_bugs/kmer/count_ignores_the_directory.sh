#!/usr/bin/env bash
# Promise (docs/state.md): --resume is refused if the directory has no commit, and a program with a
# State takes both from its launcher.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
printf '>r\nACGTTGCAAGGCTTAACCGGATATCGCGTAGCTAGGT\n' >reads.fa
launch 60 -n 2 --checkpoint-dir saved --resume \
  relay-kmer count --updates --resume --histo out.histo --quiet reads.fa 2>log
[[ $? != 0 || -s log || -e saved ]] && verdict 0 "OK: the flags were heeded or refused"
verdict 1 "BUG: --checkpoint-dir and --resume were ignored in silence"
