// The cost of not aggregating: one MPI message for each update. A process that has sent all of its
// own learns from a sum over the senders how many it must wait for.
#include <array>
#include <cstdint>
#include <vector>

#include "yardsticks/mpi/harness.hpp"

namespace bench {
namespace {

template <typename Item>
class Messages {
 public:
  explicit Messages(const World& world) : size_(world.size()) {}

  Tally run_epoch(KeyStream keys, const auto& pattern, auto& work) {
    // A fast process may be one epoch ahead, but not two.
    tag_ = 1 - tag_;
    Tally got;
    std::vector<std::uint64_t> sent(size_);
    while (!keys.empty()) {
      int started = 0;
      for (KeyStream part = keys.take(window); !part.empty(); part.pop(), ++started) {
        const int target = pattern.owner(part.front());
        ++sent[target];
        in_flight_[started] = Item::from_key(key_under(pattern, part.front()));
        MPI_Isend(&in_flight_[started], sizeof(Item), MPI_BYTE, target, tag_, MPI_COMM_WORLD,
                  &requests_[started]);
      }
      receive_until_complete(started, work, got);
    }

    std::uint64_t expected = 0;
    MPI_Ireduce_scatter_block(sent.data(), &expected, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD,
                              requests_.data());
    receive_until_complete(1, work, got);
    while (got.count < expected) receive_waiting(work, got);
    return got;
  }

 private:
  static constexpr int window = 64;

  void receive_until_complete(int request_count, auto& work, Tally& got) {
    for (int complete = 0; complete == 0;) {
      receive_waiting(work, got);
      MPI_Testall(request_count, requests_.data(), &complete, MPI_STATUSES_IGNORE);
    }
  }

  void receive_waiting(auto& work, Tally& got) {
    while (true) {
      int found = 0;
      MPI_Message message = MPI_MESSAGE_NULL;
      MPI_Improbe(MPI_ANY_SOURCE, tag_, MPI_COMM_WORLD, &found, &message, MPI_STATUS_IGNORE);
      if (found == 0) return;
      Item item;
      MPI_Mrecv(&item, sizeof item, MPI_BYTE, &message, MPI_STATUS_IGNORE);
      got.note(item.key());
      work.apply(item.key(), item.value());
    }
  }

  int size_;
  int tag_ = 0;
  std::array<Item, window> in_flight_{};
  std::array<MPI_Request, window> requests_{};
};

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  CLI::App app{"Runs relay-bench's job with one MPI message an update. Start it by mpirun."};
  const bench::YardstickSettings settings = bench::parse_or_exit(app, argc, argv);
  const bench::World world;
  return bench::run_yardstick<bench::Messages>(world, settings,
                                               bench::make_pattern(settings.pattern, world.size()));
}
