// A container's part as a State sees it, with the types erased.
//
// A process saves its part as a few shards. A shard names its entries by their keys in the whole
// container, so any process of a job of any size can deal them out to their owners.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "relay/updates/detail/array_shards.hpp"
#include "relay/updates/detail/dealing.hpp"
#include "relay/updates/detail/encoding.hpp"
#include "relay/updates/detail/label.hpp"
#include "relay/updates/detail/list_shards.hpp"
#include "relay/updates/detail/map_shards.hpp"
#include "relay/updates/detail/stored_type.hpp"
#include "relay/updates/detail/update_record.hpp"
#include "relay/updates/detail/value_digest.hpp"
#include "relay/updates/options.hpp"

namespace relay::detail {

[[noreturn]] void reject_use_of_closed_part();

/// Any thread may set it, at little cost once it is set.
class Mark {
 public:
  void set() const {
    if (!is_set()) std::atomic_ref{is_set_}.store(true, std::memory_order_relaxed);
  }
  bool is_set() const { return std::atomic_ref{is_set_}.load(std::memory_order_relaxed); }

 private:
  mutable bool is_set_ = false;
};

struct KeptPart {
  /// Takes the container's options, and places its keys as those of the others of its Updates are.
  void enter(const UpdateOptions& options, const SharedPartitionMap& map) {
    name = own_label(options);
    given_name = options.name;
    is_scratch = options.is_scratch;
    follows_map = follows_map || options.keeps_owners;
    if (follows_map) follow(map);
  }

  /// Throws MisuseError while it is closed.
  void require_open() const {
    if (sent_when_closed) [[unlikely]] {
      reject_use_of_closed_part();
    }
  }

  /// The program gets a reference to the part.
  template <typename Value>
  void lend() const {
    require_open();
    if constexpr (is_opaque<Value>) was_lent->store(true, std::memory_order_relaxed);
  }

  /// About what the sections of all its shards expand to. It is 0 only if it has no entry.
  std::function<std::uint64_t()> plain_bytes;
  /// Appends one of that many about equal shards, with the same bytes as long as the part is not
  /// changed. It is empty if the values can't be saved.
  std::function<void(std::size_t shard, std::size_t shards, Bytes& bytes)> save;
  /// Fills the shards with what must be added to the chain for it to hold just what the part does.
  /// Returns their plain bytes, which are 0 only if nothing has changed, or nothing if it gives up.
  std::function<std::optional<std::uint64_t>(const Chain& chain, std::span<Bytes> shards)>
      save_changes;
  /// Call it when a commit has taken the part, and count that in `seals`. Packed lists keep apart
  /// what comes later.
  std::function<void()> seal = [] {};
  mutable std::uint64_t seals = 0;
  /// Takes in this process's records of a section, and appends the others to their owners' bytes.
  std::function<void(Reader plain, const Dealing& dealing)> deal;
  /// Takes in what was dealt to this process.
  std::function<void(Section kind, Reader dealt)> load;
  /// Drops the entries that load() might not replace, and makes room for about that many.
  /// Unless `slot_order` is 0, they will come from a table that had it.
  std::function<void(std::uint64_t entries, std::uint64_t slot_order)> clear =
      [](std::uint64_t /*entries*/, std::uint64_t /*slot_order*/) {};
  /// Of a hash table. One that has the same is filled from its shards without leaving the cache.
  std::function<std::uint64_t()> slot_order = [] { return 0; };
  /// How many this process has.
  std::function<std::uint64_t()> entries = [] { return 0; };
  std::function<std::uint64_t()> memory_bytes = [] { return 0; };
  /// The sum of a hash of each entry, with its key. Opaque values count as changed since the
  /// last call, once they have been lent.
  std::function<std::uint64_t()> digest;
  /// Only for those.
  std::shared_ptr<std::atomic<bool>> was_lent;
  /// No padding goes into that, so every copy of the values has the same.
  bool is_digest_exact = false;
  /// Whatever else happens to its entries leaves their meaning as it is.
  bool is_changed_only_by_updates = false;
  /// Set while it holds half of a phase, from a commit that lacks that phase's start.
  mutable std::optional<std::uint64_t> sent_when_closed;
  /// The program has asked who owns a key, and may rely on the answer.
  Mark was_owner_asked;
  /// If so, follow() loses nothing.
  std::function<bool()> is_as_made;
  /// Places keys by that map from now on. If that changes an owner, what the part holds is void.
  std::function<void(const SharedPartitionMap& map)> follow;
  std::function<StoredType()> stored_type;
  /// The program's own label for the container, or 0.
  std::uint64_t name = 0;
  /// UpdateOptions::name.
  std::string given_name;
  bool is_scratch = false;
  /// Otherwise its owners follow from the job's size alone.
  bool follows_map = false;
  /// Of all time, from this process.
  std::function<std::uint64_t()> updates_sent = [] { return 0; };
};

template <typename Part>
concept IsArrayPart = requires(const Part& part) {
  part.array_size();
};

template <typename Part>
using ShardsOf = std::conditional_t<
    IsArrayPart<Part>, ArrayShards<Part>,
    std::conditional_t<ListOfItems<typename Part::Value>, ListShards<Part>, MapShards<Part>>>;

/// Lists that are packed stay so.
template <typename Part>
void for_each_saved(const Part& part, auto visit) {
  if constexpr (!IsArrayPart<Part> && ListOfItems<typename Part::Value>) {
    part.for_each_list(visit);
  } else {
    part.for_each(visit);
  }
}

template <typename Part>
bool is_as_made(Part& part) {
  if constexpr (IsArrayPart<Part> && is_savable<typename Part::Value>()) {
    const Bytes made = encode(part.buffered_table().settled().as_made(1).values().front());
    Bytes bytes;
    return std::ranges::all_of(part.values(), [&](const auto& value) {
      bytes.clear();
      put(bytes, value);
      return bytes == made;
    });
  } else {
    return part.size() == 0;
  }
}

template <typename Operation, typename Part>
KeptPart describe_part(Part& part, const auto& chute) {
  using Shards = ShardsOf<Part>;
  KeptPart kept;
  kept.follows_map = !IsArrayPart<Part>;
  kept.follow = [&part](const SharedPartitionMap& map) { part.follow(map); };
  kept.entries = [&part] { return part.size(); };
  if constexpr (requires { part.memory_bytes(); })
    kept.memory_bytes = [&part] { return part.memory_bytes(); };
  kept.is_as_made = [&part] { return is_as_made(part); };
  using Value = typename Part::Value;
  kept.is_digest_exact = std::is_empty_v<Value> || has_exact_digest<Value>();
  if constexpr (is_opaque<Value>) kept.was_lent = std::make_shared<std::atomic<bool>>();
  kept.digest = [&part, was_lent = kept.was_lent, calls = std::uint64_t{0}]() mutable {
    if (was_lent) return *was_lent ? hash_key(++calls) : 0;
    std::uint64_t sum = 0;
    for_each_saved(part, [&](const auto& key, const auto&... value) {
      std::uint64_t digest = hash_key(key);
      (digest_saved(digest, value), ...);  // A set has none.
      sum += hash_key(digest);
    });
    return sum;
  };
  if constexpr (is_savable<typename Part::Value>()) {
    kept.plain_bytes = [&part] { return Shards::plain_bytes(part); };
    kept.save = [&part](std::size_t shard, std::size_t shards, Bytes& bytes) {
      ShardWriter writer{bytes, Shards::shape_of(part)};
      Shards::save(part, shard, shards, writer);
      writer.finish();
    };
    kept.save_changes = [&part](const Chain& chain, std::span<Bytes> shards) {
      return Shards::save_changes(part, chain, shards);
    };
    kept.deal = [&part](Reader shard, const Dealing& how) { Shards::deal(part, shard, how); };
    kept.load = [&part](Section kind, Reader dealt) { Shards::load(part, kind, dealt); };
    if constexpr (!IsArrayPart<Part>) {
      kept.clear = [&part](std::uint64_t entries, std::uint64_t slot_order) {
        if constexpr (is_appending<Operation> && ListOfItems<typename Part::Value>) {
          Shards::clear_for_appends(part, entries, slot_order);
        } else {
          Shards::clear(part, entries, slot_order);
        }
      };
      if constexpr (ListOfItems<typename Part::Value>) kept.seal = [&part] { part.seal_runs(); };
      kept.slot_order = [&part] { return part.buffered_table().unsettled().slot_order(); };
    }
    kept.stored_type = [&part] { return stored_type_of<Operation>(part); };
  }
  kept.updates_sent = [&] { return chute.statistics().pushed + part.walk_guard().erasures(); };
  return kept;
}

}  // namespace relay::detail
