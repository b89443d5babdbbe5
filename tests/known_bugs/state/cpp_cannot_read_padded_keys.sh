#!/usr/bin/env bash
# Promise (docs/results.md): any program can read a container, knowing only its types. Python
# commits keys of 20 bytes, which it pads, and C++ reads them.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
cat >write.py <<'END'
import relay
job = relay.Job.join()
checkpoints = relay.Checkpoints()
updates = relay.Updates(job)
counts = relay.HashMap(updates, "int64", key_dtype="S20", name="counts")
for _ in relay.State(checkpoints, updates).phases(1):
    counts.add(["ACGT"])
END
compile relay <<'END'
#include <array>
#include <cstdio>
#include <relay/results.hpp>

int main() try {
  const auto counts = relay::Results{"saved"}.hash_map<std::array<char, 20>, std::int64_t>("counts");
  counts.for_each([](const auto& key, auto) { std::puts(key.data()); });
} catch (const relay::MisuseError& error) {
  std::printf("refused: %s\n", error.what());
}
END
launch 60 -n 1 --checkpoint-dir saved "$1" write.py || verdict 2 "the job failed"
./case | tee out
grep -qx ACGT out && verdict 0 "OK: the keys were read"
grep -q '^refused' out || verdict 2 "the reader went wrong"
verdict 1 "BUG: C++ is refused the container, although it gives the right types"
