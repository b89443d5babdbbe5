// Rank 0 prints the fingerprint, and then a line for each read: its slice, number and bases.
//
//   print-slices SLICE_BYTES FILE...
//
// The shell command in AFTER_OPEN runs in rank 0 of the first generation, once the files are open.
// It has that process's id in $PPID.
#include <cstdlib>
#include <iostream>
#include <relay/read_slices.hpp>
#include <relay/relay.hpp>

namespace {

relay::Status print(relay::Job& job, relay::ReadSlices& reads) {
  if (reads.open(job) == relay::Status::failed) return relay::Status::failed;
  const char* const command = std::getenv("AFTER_OPEN");
  // NOLINTNEXTLINE(cert-env33-c): the test gives the command.
  if (command != nullptr && job.rank() == 0 && job.generation() == 0 && std::system(command) != 0) {
    job.abort("AFTER_OPEN has failed");
  }
  relay::Collectives all{job};
  if (all.barrier() == relay::Status::failed) return relay::Status::failed;
  std::string own;
  const std::uint64_t end = reads.slices() * (job.rank() + 1) / job.size();
  for (std::uint64_t slice = reads.slices() * job.rank() / job.size(); slice < end; ++slice) {
    reads.for_each_read(slice, [&](const relay::Read& read) {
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
    relay::ReadSlices reads{{argv + 2, argv + argc}, {.slice_bytes = std::stoull(argv[1])}};
    const auto attempt = [&](relay::Job& job) { return print(job, reads); };
    return relay::Job::join().run_with_recovery(attempt) ? 1 : 0;
  } catch (const relay::Error& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
