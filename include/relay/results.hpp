// Reads one container of a commit on disk, without a job and without knowing the others.
#pragma once

#include <concepts>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "relay/updates/detail/description.hpp"
#include "relay/updates/hash_set.hpp"

namespace relay {

namespace results {
class CommitReader;
}

struct ResultOptions {
  /// A commit in the middle of a resumable phase opens too. It has only some of that phase's
  /// updates, and so would pass for a wrong result. Turn it on to look at a job's progress.
  /// See journal/2101-results-without-a-job.md.
  bool allows_half_a_phase = false;
  /// Formats 1 and 2 don't record each container's types, so one opens only with this. It vouches
  /// for the types that are asked for. See the same entry.
  bool trusts_old_types = false;
};

struct ContainerInfo {
  /// From 0, in the order in which the program made the containers that its State keeps.
  std::size_t number = 0;
  /// UpdateOptions::name, or empty.
  std::string name;
  /// Such as "a map from uint64 to int32". Formats 1 and 2 have none.
  std::string type;
  /// Empty unless it is one of Relay's, and the format records it.
  std::string operation;
  /// What it takes on disk.
  std::uint64_t bytes = 0;
};

/// A container's name or number.
using ContainerId = std::variant<std::string, int>;

/// values[i] belongs to keys[i]. They are in no particular order.
template <typename Key, typename Value>
struct SavedPart {
  std::vector<Key> keys;
  std::vector<Value> values;
};

namespace detail {

/// A container's records, with their types erased. An array's keys are its indices.
struct RecordLayout {
  bool is_array = false;
  std::size_t key_bytes = 0;
  /// Of a plain value, or of the elements of the innermost list.
  std::size_t element_bytes = 0;
  /// 0 for a plain value, 1 for a list of those, and so on.
  int list_depth = 0;

  bool operator==(const RecordLayout&) const = default;
};

/// Both are as put() writes them.
struct Columns {
  Bytes keys;
  Bytes values;
};

Columns read_columns(const results::CommitReader& commit, std::size_t container,
                     const RecordLayout& layout, std::size_t part);

template <typename Value>
constexpr RecordLayout with_values_of(RecordLayout layout) {
  if constexpr (Sequence<Value>) {
    ++layout.list_depth;
    return with_values_of<typename Value::value_type>(layout);
  } else {
    layout.element_bytes = sizeof(Value);
    return layout;
  }
}

template <typename T>
std::vector<T> take_column(Bytes&& given, std::size_t count) {
  // It is freed before the next column is taken.
  const Bytes column = std::move(given);
  std::vector<T> values(count);
  Reader reader{column};
  if constexpr (std::same_as<T, bool>) {
    for (std::size_t index = 0; index < count; ++index) values[index] = reader.take<bool>();
  } else {
    reader.take_each(std::span{values});
  }
  return values;
}

}  // namespace detail

/// Its calls throw Error if a file is damaged or gone. Several threads may make them at once.
template <typename Key, typename Value>
class SavedContainer {
 public:
  /// One for each process of the job that made the commit. No key is in two.
  std::size_t parts() const { return parts_; }

  SavedPart<Key, Value> read(std::size_t part) const {
    detail::Columns columns = detail::read_columns(*commit_, number_, layout_, part);
    const std::size_t count = columns.keys.size() / sizeof(Key);
    return {detail::take_column<Key>(std::move(columns.keys), count),
            detail::take_column<Value>(std::move(columns.values), count)};
  }

  /// Calls visit(key, value) for every entry, or visit(key) for a set. It holds one part at a time.
  void for_each(auto visit) const {
    for (std::size_t part = 0; part < parts_; ++part) {
      const auto [keys, values] = read(part);
      for (std::size_t index = 0; index < keys.size(); ++index) {
        if constexpr (std::same_as<Value, detail::Present>) {
          visit(keys[index]);
        } else {
          visit(keys[index], values[index]);
        }
      }
    }
  }

 private:
  friend class Results;

  SavedContainer(std::shared_ptr<const results::CommitReader> commit, std::size_t number,
                 const detail::RecordLayout& layout, std::size_t parts)
      : commit_(std::move(commit)), number_(number), layout_(layout), parts_(parts) {}

  std::shared_ptr<const results::CommitReader> commit_;
  std::size_t number_;
  detail::RecordLayout layout_;
  std::size_t parts_;
};

/// The last commit of a directory. It changes nothing there, and disturbs no job.
class Results {
 public:
  /// If the directory has the commits of several Checkpoints, give the folder of one, such as
  /// "saved/commit-of-NAME", or "saved/." for the first without a name. Throws Error if there is no
  /// commit, or it is damaged.
  explicit Results(const std::filesystem::path& directory, const ResultOptions& options = {});

  /// How many whole phases it has.
  std::uint64_t phases() const;
  /// It also has some of the slices of the next.
  bool has_half_a_phase() const;
  const std::vector<ContainerInfo>& containers() const;

  /// These throw MisuseError if there is no such container, if it has other types, or if it is
  /// a DisjointSets. The values of Lists and KeyedLists are vectors.
  template <KeyType Key, typename Value>
  SavedContainer<Key, Value> hash_map(const ContainerId& id) const {
    return open<Key, Value>(id, /*is_array=*/false);
  }
  template <KeyType Key>
  SavedContainer<Key, detail::Present> hash_set(const ContainerId& id) const {
    return hash_map<Key, detail::Present>(id);
  }
  template <typename Value>
  SavedContainer<std::uint64_t, Value> array(const ContainerId& id) const {
    return open<std::uint64_t, Value>(id, /*is_array=*/true);
  }

 private:
  template <typename Key, typename Value>
  SavedContainer<Key, Value> open(const ContainerId& id, bool is_array) const {
    static_assert(detail::is_savable<Value>(), "a commit has no such values");
    detail::require_known_fields<Key>();
    detail::require_known_fields<Value>();
    const std::size_t number =
        find(id, is_array, detail::description_of<Key>(), detail::description_of<Value>());
    return {commit_, number, detail::with_values_of<Value>({is_array, sizeof(Key)}), parts()};
  }

  std::size_t find(const ContainerId& id, bool is_array, const std::string& key_type,
                   const std::string& value_type) const;
  std::size_t parts() const;

  std::shared_ptr<const results::CommitReader> commit_;
  bool trusts_old_types_;
};

}  // namespace relay
