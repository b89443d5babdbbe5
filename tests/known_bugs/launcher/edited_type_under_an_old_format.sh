#!/usr/bin/env bash
# Promise (docs/state.md): a commit with other types is refused. Here two fields of a struct have
# changed places since a commit of format 2. The control is one of format 4.
# shellcheck disable=SC1091,SC2046,SC2154
source "$(dirname "$0")/common.bash"
formats=$here/../../state/formats
sed -e 's/uint32_t contig;/uint32_t OFFSET;/; s/uint32_t offset;/uint32_t contig;/; s/OFFSET/offset/' \
  -e 's/RELAY_FIELDS(contig, offset)/RELAY_FIELDS(offset, contig)/' "$formats/program.cpp" >edited.cpp
c++ -std=c++20 edited.cpp -o edited $(pkg-config --cflags --libs relay) || verdict 2 "could not build"
restores() {
  mkdir "$1" && tar -xzf "$formats/format-$1.tar.gz" --no-same-owner -C "$1" || exit 2
  timeout 60 relay run -n 1 --no-pin ./edited "$1/whole" 3 >"$1/log" 2>&1
  grep -q '^restored 3' "$1/log"
}
restores 4 && verdict 2 "the control went wrong"
restores 2 && verdict 1 "BUG: the commit was restored, with the two fields exchanged"
verdict 0 "OK: the commit was refused"
