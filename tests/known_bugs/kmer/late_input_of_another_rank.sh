#!/bin/bash
# Reads on the standard input of another rank than 0 are refused. Here they come late, under MPICH,
# from outside the rank's container.
# shellcheck disable=SC1091,SC2016
source "$(dirname "$0")/common.bash"

command -v mpiexec.mpich >/dev/null || exit 2
export CONTAINER='unshare --pid --fork --kill-child --mount-proc' RELAY_JOB_NAME=$PWD
$CONTAINER true || exit 2
printf '>a\nAAAAA\n' >0.fa
printf '>b\nCCCCC\n' >1.fa
timeout -k 2 40 mpiexec.mpich -n 2 sh -c \
  '{ sleep $((3 * PMI_RANK)); cat $PMI_RANK.fa; } | $CONTAINER relay-kmer count -q -k 3 - --dump out' </dev/null 2>log
grep -q "would go uncounted" log && { echo "ok: the run was refused"; exit 0; }
[ -e out ] || exit 2
echo "BUG: the reads of rank 1 were dropped"; exit 1
