// What Python holds of any container or gather. The types are erased here, so that each of the many
// instantiations needs no Python class of its own. The Python half knows the dtypes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "bindings.hpp"
#include "phases.hpp"
#include "relay/base/statistics.hpp"
#include "relay/updates/options.hpp"
#include "slice_feed.hpp"

namespace relay::python {

/// An array that can be handed to Python whole, as bytes, without a turn or a copy.
struct Elements {
  std::span<std::byte> bytes;
  std::shared_ptr<void> owner;
};

template <typename T>
Elements elements_of(std::vector<T> values) {
  const auto owner = std::make_shared<std::vector<T>>(std::move(values));
  return {std::as_writable_bytes(std::span{*owner}), owner};
}

/// Entries or answers, as arrays. Those that don't apply are empty.
struct Table {
  Elements keys;
  /// Of lists, all elements in turn. List i has those from offsets[i] to offsets[i + 1].
  Elements values;
  Elements offsets;
  Elements found;
};

class GatherHandle {
 public:
  virtual ~GatherHandle() = default;

  virtual void ask(const pybind11::buffer& keys) = 0;
  virtual Table take_answers() = 0;
};

/// A call that a container lacks throws TypeError.
class ContainerHandle {
 public:
  virtual ~ContainerHandle() = default;

  virtual void update(const pybind11::buffer& keys, const pybind11::buffer& arguments) = 0;
  virtual void erase(const pybind11::buffer& keys) = 0;
  virtual Elements owners(const pybind11::buffer& keys) const = 0;
  virtual std::unique_ptr<GatherHandle> gather(const ConveyorOptions& options) const = 0;
  virtual ResumablePhase resumable_phase() const = 0;
  virtual Statistics statistics() const = 0;
  virtual void reserve(std::uint64_t keys) = 0;

  // Of this process's part.
  virtual Elements local_values() const = 0;
  virtual Table local_entries() const = 0;
  virtual std::size_t erase_local(const pybind11::buffer& keys) = 0;
  virtual void clear_local() = 0;
  virtual std::size_t peak_buffer_bytes() const = 0;
};

/// One number of a record, or bytes that are only assigned.
struct Field {
  std::size_t offset = 0;
  std::size_t bytes = 0;
  /// NumPy's letter.
  char kind = 0;
  std::string operation;
};

/// What a commit records of a container, where its types in C++ don't say it.
struct StoredNames {
  /// NumPy's letter.
  char kind = 0;
  std::string operation;
  /// Empty for keys that are integers with values that are numbers of 32 or 64 bits.
  std::string description;
};

/// What the Python half asks for. It has checked all of it.
struct Recipe {
  UpdatesHandle updates;
  UpdateOptions options;
  /// NumPy's letter.
  char kind;
  /// These two include any padding.
  std::size_t value_bytes;
  std::size_t key_bytes;
  /// That of an array, and nothing for a hash map.
  std::optional<std::uint64_t> size;
  std::string operation;
  bool is_erasable;
  std::string description;
  /// Only for make_records().
  std::vector<Field> fields;

  bool has_wide_keys() const { return key_bytes > sizeof(std::uint64_t); }
  StoredNames names() const { return {kind, operation, description}; }
};

/// Arrays, and maps of 64-bit keys, that only add.
std::unique_ptr<ContainerHandle> make_counters(const Recipe& recipe);
/// Any other of numbers.
std::unique_ptr<ContainerHandle> make_reduction(const Recipe& recipe);
std::unique_ptr<ContainerHandle> make_records(const Recipe& recipe);
/// With keys of up to 16 bytes, and elements of up to 8.
std::unique_ptr<ContainerHandle> make_lists(const Recipe& recipe);
std::unique_ptr<ContainerHandle> make_record_lists(const Recipe& recipe);

}  // namespace relay::python
