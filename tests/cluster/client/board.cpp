#include "board.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <string>

#include "loop.hpp"
#include "relay/conveyor.hpp"

namespace cluster {
namespace {

struct Location {
  pid_t process = 0;
  int descriptor = 0;
};

}  // namespace

// The memory has no name to leave behind: the others open rank 0's descriptor through /proc.
Board::Board(const relay::Job& job, std::size_t counters) {
  const std::size_t bytes = counters * sizeof(Counter);
  if (job.rank() == 0) memory_ = relay::os::make_shared_memory(bytes);

  relay::Conveyor<Location> conveyor{job};
  relay::Rank last_uninformed = job.rank() == 0 ? job.size() - 1 : 0;
  conveyor.begin();
  while (still_working(conveyor, last_uninformed == 0)) {
    while (last_uninformed > 0 && conveyor.push(last_uninformed, {::getpid(), memory_.number()})) {
      --last_uninformed;
    }
    if (const auto arrival = conveyor.pull()) {
      const std::string path = "/proc/" + std::to_string(arrival->item.process) + "/fd/" +
                               std::to_string(arrival->item.descriptor);
      memory_ = relay::os::Descriptor::checked(::open(path.c_str(), O_RDWR), "open the board");
    }
  }
  mapping_ = relay::os::Mapping::shared(memory_, bytes);
}

std::span<Counter> Board::counters() const {
  const std::span<std::byte> bytes = mapping_.bytes();
  return {reinterpret_cast<Counter*>(bytes.data()), bytes.size() / sizeof(Counter)};
}

}  // namespace cluster
