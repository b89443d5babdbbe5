#!/usr/bin/env bash
# Promise (docs/updates.md): buffer_bytes caps the buffer of a container that may reorder keys.
# This map's updates are strings.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
compile relay -O1 <<'END'
#include <sys/resource.h>

#include <relay/relay.hpp>

using Word = std::uint64_t;
struct AddLength {
  void operator()(Word& sum, const std::string& text) const { sum += text.size(); }
};

int main() {
  relay::Updates updates{relay::Job::join()};
  relay::HashMap<Word, Word, AddLength, std::string> lengths{
      updates, {.buffer_bytes = 8 << 20, .may_reorder_keys = true}};
  lengths.reserve(1'000'000);
  for (Word key = 0; key < 1'000'000; ++key) lengths.update(key, "");
  if (updates.finish() == relay::Status::failed) return 1;
  const std::string text(2000, 'A');
  for (Word key = 0; key < 150'000; ++key) lengths.update(key, text);
  if (updates.finish() == relay::Status::failed) return 1;
  rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  std::printf("%ld\n", usage.ru_maxrss >> 10);
}
END
peak=$(launch 60 -n 1 ./case) || verdict 2 "the job failed"
((peak < 150)) && verdict 0 "OK: the process took $peak MiB"
verdict 1 "BUG: with a table of 32 MiB and a buffer of 8 MiB, the process took $peak MiB"
