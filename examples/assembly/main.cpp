// A small assembler, which goes on when processes are lost. docs/pipeline.md describes it.
//
//   relay run -n 8 --emulate-nodes 4 assemble contigs.fa reads.fastq.gz
#include <filesystem>
#include <fstream>
#include <iostream>

#include "assembly.hpp"

namespace {

constexpr std::string_view title = ">contig-";

/// In `assemble reads_*.fa`, the first file of reads stands in the place of the contigs.
bool may_overwrite(const std::string& path, std::span<const std::string> inputs) {
  std::error_code is_missing;
  for (const std::string& input : inputs) {
    if (std::filesystem::equivalent(path, input, is_missing)) return false;
  }
  if (!std::filesystem::is_regular_file(path, is_missing)) return true;
  std::string start(title.size(), '\0');
  std::ifstream file{path};
  start.resize(file.read(start.data(), std::ssize(start)).gcount());
  return file.is_open() && title.starts_with(start);
}

/// Rank 0 writes them all. The barrier keeps the others in the job until it has.
relay::Status write_contigs(relay::Job& job, const Assembly& assembly, const std::string& path) {
  std::string own;
  assembly.contigs().for_each_list([&](std::uint64_t first, std::span<const char> bases) {
    own.append(title) += std::to_string(first) + "\n";
    own.append(bases.begin(), bases.end()) += '\n';
  });
  relay::Collectives all{job};
  const auto parts = all.gather(own);
  if (parts && job.rank() == 0) {
    std::ofstream file{path};
    for (const std::string& part : *parts) file << part;
    file.close();
    if (!file) job.abort("cannot write " + path);
  }
  return all.barrier();
}

}  // namespace

int main(int argc, char** argv) try {
  const std::vector<std::string> names{argv + 1, argv + argc};
  if (names.size() < 2 || !names[0].ends_with(".fa")) {
    std::cerr << "usage: assemble CONTIGS.fa READS...\n";
    return 2;
  }
  if (!may_overwrite(names[0], std::span{names}.subspan(1))) {
    std::cerr << "assemble: the contigs would overwrite " << names[0]
              << ", which is an input or holds something else. Name a new file first\n";
    return 2;
  }
  relay::ReadSlices reads{{names.begin() + 1, names.end()}};
  relay::Job first = relay::Job::join();
  relay::Checkpoints checkpoints{{.name = "assembly"}};
  const auto failure = first.run_with_recovery([&](relay::Job& job) {
    const auto announce = [&](std::string_view stage) {
      if (job.rank() == 0) std::cout << stage << std::endl;
    };
    Assembly assembly{job};
    if (assembly.run(reads, checkpoints, announce) == relay::Status::failed) {
      return relay::Status::failed;
    }
    return write_contigs(job, assembly, names[0]);
  });
  return failure ? 1 : 0;
} catch (const relay::Error& error) {
  std::cerr << "assemble: " << error.what() << '\n';
  return 1;
}
