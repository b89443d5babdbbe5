// The strong peer: MPI_Alltoallv with bounded buffers. In each round a process sorts updates into
// one buffer a target until one is full, all exchange counts and then buffers, and each applies
// what it got.
#include <algorithm>
#include <cstddef>
#include <limits>
#include <span>
#include <vector>

#include "command_line.hpp"
#include "yardsticks/mpi/harness.hpp"

namespace bench {
namespace {

template <typename Item>
class Alltoallv {
 public:
  Alltoallv(const World& world, std::size_t pair_bytes)
      : rank_(world.rank()),
        size_(world.size()),
        capacity_(pair_bytes / sizeof(Item)),
        stride_(capacity_ + padding_items) {
    if (stride_ * size_ * sizeof(Item) > std::numeric_limits<int>::max()) {
      fmt::print(stderr, "MPI can't address 2 GiB of buffers a process. Lower --pair-bytes\n");
      MPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
    }
    outgoing_.resize(stride_ * size_);
    incoming_.resize(capacity_ * size_);
    for (int target = 0; target < size_; ++target) {
      send_offsets_[target] = static_cast<int>(target * stride_ * sizeof(Item));
    }
  }

  Tally run_epoch(KeyStream keys, const auto& pattern, auto& work) {
    Tally got;
    for (bool anyone_has_more = true; anyone_has_more;) {
      for (int target = 0; target < size_; ++target) {
        cursors_[target] = {buffer_for(target), buffer_for(target) + capacity_};
      }
      keys = fill(keys, pattern);
      anyone_has_more = exchange_counts(!keys.empty());
      const std::span<const Item> arrived = exchange_items();
      got += apply(arrived, work);
      got += apply(filled_for(rank_), work);
    }
    return got;
  }

 private:
  /// Keeps the buffers' write positions out of each other's cache sets, and gives the prefetch of
  /// a full buffer somewhere to point.
  static constexpr std::size_t padding_items = 384 / sizeof(Item);
  static constexpr std::size_t prefetch_items = 128 / sizeof(Item);

  struct Cursor {
    Item* next;
    Item* end;
  };

  /// One collective carries both the counts and the question whether to go on.
  struct Notice {
    int bytes;
    int has_more;
  };

  Item* buffer_for(int target) { return outgoing_.data() + target * stride_; }
  std::span<const Item> filled_for(int target) {
    return {buffer_for(target), cursors_[target].next};
  }

  /// Returns the keys from the first that did not fit. Arguments are copies, to stay in registers.
  [[gnu::noinline]] KeyStream fill(KeyStream keys, const auto pattern) {
    Cursor* const cursors = cursors_.data();
    for (; !keys.empty(); keys.pop()) {
      const std::uint64_t key = keys.front();
      Cursor& cursor = cursors[pattern.owner(key)];
      Item* const place = cursor.next;
      if (place == cursor.end) break;
      __builtin_prefetch(place + prefetch_items, /*for writing*/ 1);
      *place = Item::from_key(key_under(pattern, key));
      cursor.next = place + 1;
    }
    return keys;
  }

  bool exchange_counts(bool has_more) {
    for (int target = 0; target < size_; ++target) {
      // A process applies its own updates where they lie.
      send_bytes_[target] = target == rank_ ? 0 : static_cast<int>(filled_for(target).size_bytes());
      told_[target] = {send_bytes_[target], has_more};
    }
    MPI_Alltoall(told_.data(), 2, MPI_INT, heard_.data(), 2, MPI_INT, MPI_COMM_WORLD);
    return std::ranges::any_of(heard_, [](const Notice& notice) { return notice.has_more != 0; });
  }

  std::span<const Item> exchange_items() {
    int total_bytes = 0;
    for (int sender = 0; sender < size_; ++sender) {
      receive_offsets_[sender] = total_bytes;
      receive_bytes_[sender] = heard_[sender].bytes;
      total_bytes += heard_[sender].bytes;
    }
    MPI_Alltoallv(outgoing_.data(), send_bytes_.data(), send_offsets_.data(), MPI_BYTE,
                  incoming_.data(), receive_bytes_.data(), receive_offsets_.data(), MPI_BYTE,
                  MPI_COMM_WORLD);
    return std::span(incoming_).first(total_bytes / sizeof(Item));
  }

  [[gnu::noinline]] static Tally apply(std::span<const Item> items, auto& work) {
    Tally got;
    for (const Item& item : items) {
      got.note(item.key());
      work.apply(item.key(), item.value());
    }
    return {got.count, got.key_sum};
  }

  int rank_;
  int size_;
  std::size_t capacity_;  ///< In items, as is the stride.
  std::size_t stride_;
  std::vector<Item> outgoing_;
  std::vector<Item> incoming_;
  std::vector<Cursor> cursors_ = std::vector<Cursor>(size_);
  std::vector<Notice> told_ = std::vector<Notice>(size_);
  std::vector<Notice> heard_ = std::vector<Notice>(size_);
  std::vector<int> send_bytes_ = std::vector<int>(size_);
  std::vector<int> send_offsets_ = std::vector<int>(size_);
  std::vector<int> receive_bytes_ = std::vector<int>(size_);
  std::vector<int> receive_offsets_ = std::vector<int>(size_);
};

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  CLI::App app{"Runs relay-bench's job on MPI_Alltoallv with bounded buffers. Start it by mpirun."};
  std::size_t pair_bytes = 32 << 10;
  app.add_option("--pair-bytes", pair_bytes, "The buffer for each target, such as 64K")
      ->transform(relay::cli::bytes())
      ->check(CLI::Range(128, 1 << 30))
      ->capture_default_str();
  const bench::YardstickSettings settings = bench::parse_or_exit(app, argc, argv);
  const bench::World world;
  return bench::run_yardstick<bench::Alltoallv>(
      world, settings, bench::make_pattern(settings.pattern, world.size()), pair_bytes);
}
