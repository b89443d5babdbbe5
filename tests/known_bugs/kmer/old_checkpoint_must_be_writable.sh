#!/usr/bin/env bash
# Promise (docs/kmer.md): any later release goes on from --checkpoint. This graph was saved by
# 08f545a7, and is on a read-only mount.
[[ -n ${HAS_OWN_MOUNTS:-} ]] || { unshare --mount true || exit 2; HAS_OWN_MOUNTS=1 exec unshare --mount "$0" "$@"; }
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
tar xzf "$here/../kmer/graph_of_08f545a7.tar.gz" || exit 2
mount --bind -o ro old old || exit 2
relay-kmer unitigs -k 31 genes.fa --min-count 1 --checkpoint old -n 1 -o graph.fa 2>log &&
  verdict 0 "OK: the graph was restored"
grep 'read-only' log || verdict 2 "it failed for another reason"
verdict 1 "BUG: a read-only checkpoint is refused"
