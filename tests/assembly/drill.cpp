// Runs the example's Assembly, and prints a digest of all its results.
//
//   assembly-drill [ALLOCATIONS...] -- READS...
//
// With five numbers, one process is killed in each stage: at that allocation of its own in the
// stage, or else at the stage's end. It prints each stage, with rank 0's allocations and seconds.
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdlib>
#include <new>

#include "assembly/assembly.hpp"
#include "digest.hpp"

namespace {

thread_local std::uint64_t allocations = 0;
thread_local std::uint64_t fatal_allocation = 0;

relay::Status print_digest(relay::Job& job, const Assembly& assembly) {
  Digest own;
  assembly.graph().for_each([&](Kmer kmer, Edges edges) { own.add_node(kmer.name, edges); });
  assembly.read_numbers().for_each_list([&](Kmer kmer, std::span<const std::uint32_t> reads) {
    for (const std::uint32_t read : reads) own.add_read(kmer.name, read);
  });
  assembly.contigs().for_each_list([&](std::uint64_t /*first*/, std::span<const char> bases) {
    own.add_contig({bases.data(), bases.size()});
  });
  relay::Collectives all{job};
  const std::optional<Digest> total = all.all_reduce(own);
  if (total && job.rank() == 0) total->print();
  return all.barrier();
}

/// Generation n loses a process in stage n.
class Drill {
 public:
  Drill(const relay::Job& job, std::span<const std::uint64_t> kills) : job_(job), kills_(kills) {}

  void begin(std::string_view stage) {
    if (fatal_allocation > 0) ::kill(::getpid(), SIGKILL);
    const auto now = std::chrono::steady_clock::now();
    if (job_.rank() == 0) {
      std::cout << "ended: " << stage_ << ": " << allocations << " allocations, "
                << std::chrono::duration<double>{now - began_}.count() << " s\n"
                << "begun: " << stage << ": in generation " << job_.generation() << std::endl;
    }
    stage_ = stage;
    began_ = now;
    allocations = 0;
    const auto number = static_cast<std::size_t>(job_.generation());
    if (number < kills_.size() && stage == Assembly::stages[number] &&
        job_.rank() == (job_.generation() + 1) % job_.size()) {
      fatal_allocation = kills_[number];
    }
  }

 private:
  const relay::Job& job_;
  std::span<const std::uint64_t> kills_;
  std::string_view stage_ = "starting";
  std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
};

}  // namespace

[[gnu::noinline]] void* operator new(std::size_t bytes) {
  if (++allocations == fatal_allocation) ::kill(::getpid(), SIGKILL);
  void* const memory = std::malloc(bytes);
  if (memory == nullptr) throw std::bad_alloc{};
  return memory;
}

[[gnu::noinline]] void operator delete(void* memory) noexcept {
  std::free(memory);
}

[[gnu::noinline]] void operator delete(void* memory, std::size_t /*bytes*/) noexcept {
  std::free(memory);
}

int main(int argc, char** argv) {
  const std::vector<std::string> words{argv + 1, argv + argc};
  std::vector<std::uint64_t> kills;
  auto word = words.begin();
  for (; *word != "--"; ++word) kills.push_back(std::stoull(*word));
  relay::ReadSlices reads{{word + 1, words.end()}};
  relay::Job first = relay::Job::join();
  relay::Checkpoints checkpoints{{.name = "assembly"}};
  const auto failure = first.run_with_recovery([&](relay::Job& job) {
    Drill drill{job, kills};
    Assembly assembly{job};
    const auto announce = [&](std::string_view stage) { drill.begin(stage); };
    if (assembly.run(reads, checkpoints, announce) == relay::Status::failed) {
      return relay::Status::failed;
    }
    drill.begin("checking");
    return print_digest(job, assembly);
  });
  return failure ? 1 : 0;
}
