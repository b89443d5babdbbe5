// The ceiling: no communication at all. Each process makes its updates and applies them itself,
// whatever --pattern says. MPI only starts the clock and verifies.
#include <cstdint>
#include <variant>

#include "yardsticks/mpi/harness.hpp"

namespace bench {
namespace {

struct OwnPattern {
  int rank;

  int owner(std::uint64_t /*key*/) const { return rank; }
};

template <typename Item>
struct Local {
  explicit Local(const World& /*world*/) {}

  [[gnu::noinline]] Tally run_epoch(KeyStream keys, OwnPattern /*pattern*/, auto& work) {
    Tally got;
    for (; !keys.empty(); keys.pop()) {
      const Item item = Item::from_key(keys.front());
      got.note(item.key());
      work.apply(item.key(), item.value());
    }
    return {got.count, got.key_sum};
  }
};

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  CLI::App app{"Makes and applies relay-bench's updates without sending any. Start it by mpirun."};
  const bench::YardstickSettings settings = bench::parse_or_exit(app, argc, argv);
  const bench::World world;
  const std::variant<bench::OwnPattern> pattern{bench::OwnPattern{world.rank()}};
  return bench::run_yardstick<bench::Local>(world, settings, pattern);
}
