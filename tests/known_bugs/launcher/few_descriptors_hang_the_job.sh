#!/usr/bin/env bash
# Promise (docs/state.md): a process that is refused descriptors is lost, and the others go on.
# After a loss, rank 0 has only a few left while it makes its containers.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"
compile relay <<'END'
#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <relay/relay.hpp>

void open_files_leaving(int spare) {
  std::vector<int> files;
  for (int file; (file = ::open("/dev/null", O_RDONLY)) >= 0;) files.push_back(file);
  for (; spare > 0; --spare, files.pop_back()) ::close(files.back());
}

int main(int, char** arguments) {
  auto job = relay::Job::join();
  const int first_rank = job.rank();
  relay::Checkpoints checkpoints;
  return job.run_with_recovery([&](relay::Job& now) {
    if (first_rank == 0 && now.generation() == 1) open_files_leaving(std::atoi(arguments[1]));
    relay::Updates updates{now};
    relay::HashMap<std::uint64_t, long> counts{updates};
    relay::HashMap<std::uint64_t, int> flags{updates};
    relay::KeyedLists<std::uint64_t, int> lists{updates};
    relay::Array<long> totals{updates, 1};
    relay::State state{checkpoints, updates};
    return state.run(3, [&](std::uint64_t phase) {
      if (first_rank == 2 && phase == 1) std::raise(SIGKILL);
      for (int key = 0; key < 1000; ++key) counts.add(key, 1);
    });
  }).has_value();
}
END
ulimit -n 1024 || exit 2
for spare in 6 12 8 7 9 10 11 13 14 5 6 12; do
  launch 25 -n 6 --emulate-nodes 3 ./case $spare 2>log
  (($? == 137)) || { grep -q Regrouping log || verdict 2 "nobody regrouped"; continue; }
  grep 'nothing has moved' log || verdict 2 "the job was only slow"
  verdict 1 "BUG: with $spare descriptors left in one process, the whole job hangs"
done
verdict 0 "OK: every job ended"
