// Commits phases for ever, with recovery, and prints the job's size after each. Notes its process
// id in pid.LAUNCH_RANK. If there is an argument, rank 0 runs that command in each phase.
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <iostream>
#include <relay/relay.hpp>

int main(int argc, char** argv) try {
  constexpr std::size_t entries = 2000;
  relay::Checkpoints checkpoints;
  auto job = relay::Job::join();
  std::ofstream{"pid." + std::to_string(job.launch_rank(job.rank()))} << ::getpid();
  const auto work = [&](relay::Job& now) {
    relay::Updates updates{now};
    relay::HashMap<std::uint64_t, std::uint64_t> counts{updates};
    relay::State state{checkpoints, updates};
    for (auto status = state.restore(); status == relay::Status::done; status = state.commit()) {
      std::cout << "size " << now.size() << std::endl;
      for (std::size_t index = now.rank(); index < entries; index += now.size())
        counts.add(index, 1);
      // NOLINTNEXTLINE(cert-env33-c): the command is the case's own.
      if (argc > 1 && now.rank() == 0 && std::system(argv[1]) != 0) now.abort("the command failed");
    }
    return relay::Status::failed;
  };
  return job.run_with_recovery(work) ? 1 : 0;
} catch (const std::exception& error) {
  std::cout << error.what() << std::endl;
  return 2;
}
