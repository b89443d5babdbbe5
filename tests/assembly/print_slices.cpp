// Rank 0 prints the fingerprint, and then a line for each read: its slice, number and bases.
//
//   print-slices SLICE_BYTES FILE...
//
// The shell command in AFTER_OPEN runs in rank 0 of the first generation, once the files are open.
// It has that process's id in $PPID. With NESTED, each slice's first read has the next slice read
// meanwhile. With IN_A_STATE, all are first read by each slice of a resumable phase, in which
// NO_DESCRIPTORS has rank 1 use up its descriptors. ALLOWS_REPEATS sets that option.
#include <sys/resource.h>
#include <unistd.h>

#include <cstdlib>
#include <iostream>
#include <relay/read_slices.hpp>
#include <relay/relay.hpp>
#include <utility>

namespace {

void use_up_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = 256;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  while (::dup(STDERR_FILENO) >= 0) continue;
}

relay::Status read_in_a_state(relay::Job& job, const relay::ReadSlices& reads,
                              relay::Checkpoints& checkpoints) {
  relay::Updates updates{job};
  relay::State state{checkpoints, updates};
  if (state.restore() == relay::Status::failed) return relay::Status::failed;
  const auto make = [](std::uint64_t /*slice*/, const relay::ReadSlices& all, bool is_greedy) {
    if (is_greedy) use_up_descriptors();
    for (std::uint64_t slice = 0; slice < all.slices(); ++slice)
      all.for_each_read(slice, [](const relay::Read&) {});
  };
  const bool is_greedy =
      std::getenv("NO_DESCRIPTORS") != nullptr && job.generation() == 0 && job.rank() == 1;
  return state.run_resumable(relay::Phase{0}, 6, make, reads, is_greedy);
}

relay::Status print(relay::Job& job, relay::ReadSlices& reads, relay::Checkpoints& checkpoints) {
  if (reads.open(job) == relay::Status::failed) return relay::Status::failed;
  const char* const command = std::getenv("AFTER_OPEN");
  // NOLINTNEXTLINE(cert-env33-c): the test gives the command.
  if (command != nullptr && job.rank() == 0 && job.generation() == 0 && std::system(command) != 0) {
    job.abort("AFTER_OPEN has failed");
  }
  relay::Collectives all{job};
  if (all.barrier() == relay::Status::failed) return relay::Status::failed;
  if (std::getenv("IN_A_STATE") != nullptr &&
      read_in_a_state(job, reads, checkpoints) == relay::Status::failed) {
    return relay::Status::failed;
  }
  std::string own;
  const std::uint64_t end = reads.slices() * (job.rank() + 1) / job.size();
  for (std::uint64_t slice = reads.slices() * job.rank() / job.size(); slice < end; ++slice) {
    bool is_nesting = std::getenv("NESTED") != nullptr;
    reads.for_each_read(slice, [&](const relay::Read& read) {
      if (std::exchange(is_nesting, false))
        reads.for_each_read((slice + 1) % reads.slices(), [](const relay::Read&) {});
      own += std::to_string(slice) + ' ' + std::to_string(read.number) + ' ';
      own.append(read.bases) += '\n';
    });
  }
  const auto parts = all.gather(own);
  if (parts && job.rank() == 0) {
    std::cout << reads.fingerprint() << ' ' << reads.read_count() << '\n';
    for (const std::string& part : *parts) std::cout << part;
    std::cout.flush();
  }
  return all.barrier();
}

}  // namespace

int main(int argc, char** argv) {
  try {
    relay::ReadSlices reads{{argv + 2, argv + argc},
                            {.slice_bytes = std::stoull(argv[1]),
                             .allows_repeats = std::getenv("ALLOWS_REPEATS") != nullptr}};
    relay::Checkpoints checkpoints;
    const auto attempt = [&](relay::Job& job) { return print(job, reads, checkpoints); };
    return relay::Job::join().run_with_recovery(attempt) ? 1 : 0;
  } catch (const relay::Error& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
