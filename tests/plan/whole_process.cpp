// Measures the peak memory of rank 0 in a job of NODES x WIDTH, and fails if `relay plan` counts
// less. The other ranks exist only in the roster, so the conveyor is made in a generation that has
// failed: it has its plan, tables and pools, but no gateway.
#include <sched.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <iostream>

#include "conveyor/station.hpp"
#include "job/process.hpp"
#include "job/process_memory.hpp"
#include "plan/plan.hpp"

namespace relay {
namespace {

Roster roster_of(int nodes, int width) {
  std::vector<Member> members;
  std::vector<AgentAddress> agents;
  for (int node = 0; node < nodes; ++node) {
    const AgentId agent = random_number();
    agents.push_back({agent, concat("10.0.", node / 250, '.', node % 250), 7000});
    for (int index = 0; index < width; ++index) {
      members.push_back({random_number(), node * width + index, agent,
                         concat("node", node, ".cluster.example"), agents.back().ip, 40000, agent});
    }
  }
  return Roster::first(1, std::move(members), std::move(agents));
}

/// A child plays the agent, so that its memory is not counted here.
os::Descriptor image_from_a_child(int nodes, int width) {
  auto memory = os::Descriptor::checked(::memfd_create("roster", MFD_CLOEXEC), "create memory");
  const pid_t child = ::fork();
  if (child == 0) {
    const std::vector<std::byte> image = SharedRoster::image_of(roster_of(nodes, width));
    ::_exit(::write(memory.number(), image.data(), image.size()) < 0 ? 1 : 0);
  }
  ::waitpid(child, nullptr, 0);
  return memory;
}

std::size_t status_bytes(const std::string& field) {
  std::ifstream status{"/proc/self/status"};
  std::size_t kib = 0;
  for (std::string word; status >> word;) {
    if (word == field && status >> kib) return kib << 10;
  }
  throw Error("/proc/self/status has no " + field);
}

/// The kernel's record of the peak lacks a batch of pages for each core that a process has run on.
void stay_on_this_core() {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(::sched_getcpu(), &cores);
  ::sched_setaffinity(0, sizeof cores, &cores);
}

bool stays_within_the_plan(int nodes, int width) {
  stay_on_this_core();
  const os::Descriptor image = image_from_a_child(nodes, width);
  const auto process = std::make_shared<Process>(JobOptions{});
  process->join();
  std::optional<SharedRoster> roster = SharedRoster::map(image);
  if (!roster) throw Error("the image was refused");
  const auto generation =
      std::make_shared<Generation>(std::move(*roster), 0, std::make_shared<SharedLedger>(), [] {});
  generation->ledger.rule({{Reason::aborted, "there are no others"}}, {});
  constexpr std::size_t item_bytes = 16;
  const Station station{process, generation, item_bytes, {}, nullptr};

  const std::size_t others_share = os::size_of_shared_memory(image) / width * (width - 1);
  const std::size_t used = status_bytes("VmHWM:") - status_bytes("RssFile:") - others_share;
  const MemoryUse use = Plan{generation->shape, item_bytes, {}}.memory_use_of(0);
  const std::size_t counted = use.total() - use.tcp_link_bytes +
                              ProcessMemory::of(generation->shape, /*neighbours=*/0).total();
  std::cout << "without the gateway: " << used << " bytes used, " << counted << " counted\n";
  return used <= counted && used > counted / 3;
}

}  // namespace
}  // namespace relay

int main(int count, char** words) try {
  return count == 3 && relay::stays_within_the_plan(std::stoi(words[1]), std::stoi(words[2])) ? 0
                                                                                              : 1;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
