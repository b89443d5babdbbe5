#!/usr/bin/env bash
# Promise (docs/launchers.md): a program starts unchanged under MPICH's mpiexec. Here that has -pmi-port.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"
command -v mpiexec.mpich >/dev/null || verdict 2 "needs MPICH"
build ending
export RELAY_JOIN_DIR=$folder RELAY_INTERFACE=lo
timeout 40 mpiexec.mpich -n 2 ./ending || verdict 2 "the plain job did not finish"
timeout 40 mpiexec.mpich -pmi-port -n 2 ./ending || verdict 1 "BUG: the job did not start"
verdict 0 "OK: the job finished"
