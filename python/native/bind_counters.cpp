// The updates layer's arrays and hash maps of numbers, for relay/counters.py.
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "bindings.hpp"
#include "buffers.hpp"
#include "phases.hpp"
#include "relay/updates/array.hpp"
#include "relay/updates/hash_map.hpp"
#include "session.hpp"
#include "slice_feed.hpp"

namespace relay::python {
namespace {

namespace py = pybind11;

/// An array that can be handed to Python whole, without a turn or a copy.
template <typename T>
struct Elements {
  std::span<T> values;
  std::shared_ptr<void> owner;
};

template <typename T>
Elements<T> elements_of(std::vector<T> values) {
  const auto owner = std::make_shared<std::vector<T>>(std::move(values));
  return {*owner, owner};
}

/// Signed integers are added as unsigned ones: the bits are the same, and overflow is defined.
template <typename UnsignedPart>
struct WrappingAdd {
  /// Commits of that format have the counters as unsigned ones.
  using PartInFormat1 = UnsignedPart;

  template <typename Value>
  void operator()(Value& value, const Value& amount) const {
    using Bits = std::make_unsigned_t<Value>;
    value = static_cast<Value>(static_cast<Bits>(value) + static_cast<Bits>(amount));
  }
};

}  // namespace
}  // namespace relay::python

template <typename Part>
inline constexpr bool relay::detail::is_addition<relay::python::WrappingAdd<Part>> = true;

namespace relay::python {
namespace {

template <typename Container>
class CountersHandle {
 public:
  using Value = typename Container::Value;

  /// `extent` is an array's size, and nothing for a hash map.
  CountersHandle(const UpdatesHandle& updates, const ConveyorOptions& conveyor, bool is_scratch,
                 std::optional<std::size_t> buffer_bytes, auto... extent)
      : session_(*updates.session), phases_(updates.phases) {
    UpdateOptions options{.conveyor = conveyor, .is_scratch = is_scratch};
    if (buffer_bytes) options.buffer_bytes = *buffer_bytes;
    container_ = session_.wait_for([phases = phases_, options, extent...] {
      const auto container = std::make_shared<Container>(phases->updates, extent..., options);
      phases->containers.push_back(container);
      return container.get();
    });
  }

  void add(const py::buffer& key_array, const py::buffer& amount_array) {
    const Buffer keys{key_array};
    const Buffer amounts{amount_array};
    if (keys.size() != amounts.size()) throw py::value_error("give one amount for each key");
    const Additions batch{keys.column<std::uint64_t>(), amounts.column<Value>(), keys.size()};
    for (std::size_t next = 0; next < batch.count; check_signals()) {
      next = session_.call([&] { return add_for_a_while(batch, next); });
    }
  }

  Elements<Rank> owners(const py::buffer& key_array) const {
    const Buffer keys{key_array};
    const Column<std::uint64_t> column = keys.column<std::uint64_t>();
    std::vector<Rank> ranks(keys.size());
    session_.call([&] {
      for (std::size_t index = 0; index < ranks.size(); ++index) {
        ranks[index] = container_->owner(column[index]);
      }
    });
    return elements_of(std::move(ranks));
  }

  Statistics statistics() const {
    return session_.call([&] { return container_->statistics(); });
  }

  ResumablePhase resumable_phase() const { return ResumablePhase::of(*container_); }

  /// Of an array.
  Elements<Value> local_values() const { return {container_->local().values(), phases_}; }

  /// Of a hash map.
  void reserve(std::uint64_t keys) {
    session_.call([&] { container_->reserve(keys); });
  }

  /// Of a hash map.
  std::size_t peak_buffer_bytes() const {
    return session_.call([&] { return container_->local().peak_buffer_bytes(); });
  }

  /// Of a hash map: a copy of the keys, and one of their values.
  py::tuple local_entries() const {
    std::vector<std::uint64_t> keys;
    std::vector<Value> values;
    session_.call([&] {
      keys.reserve(container_->local().size());
      values.reserve(container_->local().size());
      container_->local().for_each([&](std::uint64_t key, Value value) {
        keys.push_back(key);
        values.push_back(value);
      });
    });
    return py::make_tuple(elements_of(std::move(keys)), elements_of(std::move(values)));
  }

 private:
  struct Additions {
    Column<std::uint64_t> keys;
    Column<Value> amounts;
    std::size_t count;
  };

  /// Adds from index `next` on, and returns the first index that is left.
  std::size_t add_for_a_while(const Additions batch, std::size_t next) {
    const Stint stint{session_};
    do {
      next = add_until_refused(*container_, batch, next);
      // After the last update too, so that the others have room while this process is in Python.
      phases_->progress();
    } while (next < batch.count && !stint.is_over());
    return next;
  }

  /// A function of its own, or the loop's variables would not all get registers.
  [[gnu::noinline]] static std::size_t add_until_refused(Container& container,
                                                         const Additions batch, std::size_t next) {
    auto key = batch.keys.from(next);
    auto amount = batch.amounts.from(next);
    std::size_t left = batch.count - next;
    for (; left > 0 && container.try_update(key[0], amount[0]); --left) {
      key = key.from(1);
      amount = amount.from(1);
    }
    return batch.count - left;
  }

  Session& session_;
  std::shared_ptr<Phases> phases_;
  Container* container_ = nullptr;
};

template <typename T>
void bind_elements(py::module_& module, const std::string& type) {
  py::class_<Elements<T>>(module, ("Elements_" + type).c_str(), py::buffer_protocol())
      .def_buffer([](const Elements<T>& self) {
        return py::buffer_info{self.values.data(), std::ssize(self.values)};
      });
}

template <typename Handle>
py::class_<Handle> bind_container(py::module_& module, const std::string& name) {
  return py::class_<Handle>(module, name.c_str())
      .def("add", &Handle::add)
      .def("resumable_phase", &Handle::resumable_phase)
      .def("owners", &Handle::owners)
      .def("statistics", &Handle::statistics);
}

template <typename Value, typename ArrayOperation = Add, typename MapOperation = Add>
void bind_containers_of(py::module_& module, const std::string& type) {
  using ArrayHandle = CountersHandle<Array<Value, ArrayOperation>>;
  using MapHandle = CountersHandle<HashMap<std::uint64_t, Value, MapOperation>>;
  bind_elements<Value>(module, type);
  bind_container<ArrayHandle>(module, "Array_" + type)
      .def(py::init<const UpdatesHandle&, const ConveyorOptions&, bool, std::optional<std::size_t>,
                    std::uint64_t>())
      .def("local_values", &ArrayHandle::local_values);
  bind_container<MapHandle>(module, "HashMap_" + type)
      .def(py::init<const UpdatesHandle&, const ConveyorOptions&, bool,
                    std::optional<std::size_t>>())
      .def("reserve", &MapHandle::reserve)
      .def("peak_buffer_bytes", &MapHandle::peak_buffer_bytes)
      .def("local_entries", &MapHandle::local_entries);
}

template <typename Value>
void bind_signed_containers_of(py::module_& module, const std::string& type) {
  using Bits = std::make_unsigned_t<Value>;
  bind_containers_of<Value, WrappingAdd<ArrayPart<Bits>>,
                     WrappingAdd<HashMapPart<std::uint64_t, Bits>>>(module, type);
}

}  // namespace

void bind_counters(py::module_& module) {
  py::class_<UpdatesHandle>(module, "Updates")
      .def(py::init<const JobHandle&>())
      .def("finish", &UpdatesHandle::finish)
      .def("progress", &UpdatesHandle::progress);
  static_assert(std::is_same_v<Rank, std::int32_t>, "owners() returns the Elements of int32");
  bind_signed_containers_of<std::int32_t>(module, "int32");
  bind_signed_containers_of<std::int64_t>(module, "int64");
  bind_containers_of<std::uint32_t>(module, "uint32");
  bind_containers_of<std::uint64_t>(module, "uint64");
  bind_containers_of<float>(module, "float32");
  bind_containers_of<double>(module, "float64");
}

}  // namespace relay::python
