#include "inspect/verification.hpp"

#include <algorithm>
#include <atomic>
#include <future>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "os/text.hpp"
#include "results/container_type.hpp"

namespace relay::tool {
namespace {

using results::ContainerType;

class Verifier {
 public:
  explicit Verifier(const results::CommitReader& commit)
      : commit_(commit), types_(commit.written().manifest.containers) {
    for (const ContainerInfo& container : commit.containers())
      types_[container.number] = ContainerType::parse(container.type);
  }

  Verification run(std::size_t threads) && {
    note_fault_of([&] { commit_.require_both_manifests(); });
    note_fault_of([&] { commit_.directory().require_complete(commit_.written()); });
    std::vector<std::future<void>> workers(std::min(threads, commit_.parts()));
    for (auto& worker : workers) worker = std::async(std::launch::async, [this] { read_parts(); });
    for (auto& worker : workers) worker.get();
    for (const std::size_t container : unread_) found_.entries.erase(container);
    for (const auto& [container, entries] : found_.entries) require_whole(container, entries);
    return std::move(found_);
  }

 private:
  /// Returns whether there was one.
  bool note_fault_of(const auto& step) {
    try {
      step();
      return false;
    } catch (const Error& error) {
      const std::scoped_lock lock{mutex_};
      found_.faults.insert(error.what());
      return true;
    }
  }

  void read_parts() {
    for (std::size_t part = next_part_++; part < commit_.parts(); part = next_part_++) {
      std::set<state::ShardId> sound;
      for (std::size_t container = 0; container < types_.size(); ++container) {
        if (note_fault_of([&] { read(container, part); })) {
          const std::scoped_lock lock{mutex_};
          unread_.insert(container);
        } else {
          for (const state::ShardId shard : commit_.shards_of(container, part)) sound.insert(shard);
        }
      }
      check_other_shards(part, sound);
    }
  }

  /// A read stops at the first file that is bad. Nor does it need the start of a phase that a
  /// commit of slices keeps, though a restore does.
  void check_other_shards(std::size_t part, const std::set<state::ShardId>& sound) {
    const std::uint64_t count = commit_.written().manifest.shards_per_rank();
    for (state::ShardId shard = part * count; shard < (part + 1) * count; ++shard) {
      if (!sound.contains(shard)) note_fault_of([&] { commit_.read_shard(shard); });
    }
  }

  void read(std::size_t container, std::size_t part) {
    const std::optional<ContainerType>& type = types_[container];
    const auto layout = type ? type->layout() : std::nullopt;
    if (!layout) return commit_.for_each_section(container, part, [](auto... /*checked*/) {});
    const std::size_t key_bytes = commit_.read(container, *layout, part).keys.size();
    const std::scoped_lock lock{mutex_};
    found_.entries[container] += key_bytes / layout->key_bytes;
  }

  void require_whole(std::size_t container, std::uint64_t entries) {
    const std::optional<ContainerType>& type = types_[container];
    if (!type || type->array_size.value_or(entries) == entries) return;
    found_.faults.insert(concat("array number ", container, " has ", entries, " of its elements"));
  }

  const results::CommitReader& commit_;
  /// By container.
  std::vector<std::optional<ContainerType>> types_;
  std::atomic<std::size_t> next_part_ = 0;
  /// It guards the two below.
  std::mutex mutex_;
  Verification found_;
  std::set<std::size_t> unread_;
};

}  // namespace

Verification verify(const results::CommitReader& commit, std::size_t threads) {
  return Verifier{commit}.run(threads);
}

}  // namespace relay::tool
