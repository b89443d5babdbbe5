// The handles of container_handle.hpp, for one type of container.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "buffers.hpp"
#include "container_handle.hpp"
#include "padded_rows.hpp"
#include "relay/updates/array.hpp"
#include "relay/updates/detail/many_updates.hpp"
#include "relay/updates/gather.hpp"
#include "relay/updates/hash_map.hpp"
#include "session.hpp"
#include "ways_in.hpp"

namespace relay::python {

using WideKey = std::array<std::uint64_t, 2>;

/// Returns how many rows were taken. A function of its own, or the loop's variables would not all
/// get registers.
template <typename... Types>
[[gnu::noinline]] std::size_t offer_until_refused(auto try_one, std::size_t count,
                                                  Column<Types>... columns) {
  std::size_t left = count;
  for (; left > 0 && try_one(columns[0]...); --left) ((columns = columns.from(1)), ...);
  return count - left;
}

auto one_by_one(auto try_one) {
  return [try_one](std::size_t count, auto... columns) {
    return offer_until_refused(try_one, count, columns...);
  };
}

/// Calls try_rows(count, columns...), which returns how many of the first it took, until it has
/// all.
template <typename... Types>
void offer_all(const UpdatesHandle& updates, auto try_rows, std::size_t count,
               Column<Types>... columns) {
  bool stood_still = false;
  for (std::size_t next = 0; next < count; check_signals()) {
    // The look is dear, and only a wait of many stints can be taken for a deadlock.
    const bool is_blocked = stood_still && !may_be_entered_otherwise();
    const std::size_t end = updates.session->call([&, row = next]() mutable {
      const Stint stint{*updates.session};
      do {
        row += try_rows(count - row, columns.from(row)...);
        // After the last row too, so that the others have room while this process is in Python.
        updates.phases->begin_and_serve(is_blocked && row == next);
      } while (row < count && !stint.is_over());
      return row;
    });
    stood_still = std::exchange(next, end) == end;
  }
}

/// The same for the rows of arrays, whose items may be narrower than those types. try_rows() must
/// put each through a PaddingMask.
template <typename... Types>
void offer_arrays(const UpdatesHandle& updates, auto try_rows, std::size_t count,
                  PaddedRows<Types>... rows) {
  const auto offer = [&](std::size_t part, Column<Types>... columns) {
    offer_all(updates, try_rows, part, columns...);
  };
  for_each_part(count, offer, rows...);
}

/// Makes something that takes part in every phase, and so lives as long as the Updates.
template <typename Member>
Member& make_member(const UpdatesHandle& updates, auto make) {
  return *updates.session->wait_for([phases = updates.phases, make] {
    const std::shared_ptr<Member> member = make(phases->updates);
    phases->containers.push_back(member);
    phases->has_conveyors = true;
    return member.get();
  });
}

/// Lays numbers or lists out as a Table has them.
template <typename Value>
class ValueColumns {
 public:
  explicit ValueColumns(std::size_t count) { detail::make_room_for(count, values_); }

  void add(const auto& value) {
    if constexpr (Item<Value>) {
      values_.push_back(value);
    } else {
      detail::make_room_for(values_.size() + value.size(), values_);
      values_.insert(values_.end(), value.begin(), value.end());
      offsets_.push_back(std::ssize(values_));
    }
  }

  Table take() {
    return {.values = elements_of(std::move(values_)), .offsets = elements_of(std::move(offsets_))};
  }

 private:
  std::vector<typename detail::PayloadOf<Value>::Type> values_;
  std::vector<std::int64_t> offsets_{0};
};

template <typename Part>
class TypedGather final : public GatherHandle {
 public:
  using Key = typename Part::Key;
  using Value = typename Part::Value;

  TypedGather(const UpdatesHandle& updates, const auto& source, const UpdateOptions& options)
      : updates_(updates),
        gather_(*updates.session->wait_for(
            [phases = updates.phases, source = &source, options, user = std::weak_ptr{use_}] {
              const auto gather = std::make_shared<Gather<Part>>(phases->updates, *source, options);
              phases->add_gather(gather, user);
              return gather.get();
            })) {
    if constexpr (detail::CanErase<Part>) source.local().initial().start(if_absent_);
  }

  void ask(const pybind11::buffer& key_array) override {
    const Buffer keys{key_array};
    const auto try_one = [&gather = gather_, mask = PaddingMask<Key>{keys}](const Key& key) {
      return gather.try_ask(mask(key));
    };
    offer_arrays(updates_, one_by_one(try_one), keys.size(), PaddedRows<Key>{keys});
  }

  Table take_answers() override {
    return updates_.session->call([&] {
      if constexpr (Item<Value>) {
        const auto answers = gather_.take_optional_answers();
        std::vector<Value> values(answers.size());
        std::vector<std::uint8_t> found(answers.size());
        for (std::size_t index = 0; index < answers.size(); ++index) {
          found[index] = answers[index].has_value();
          values[index] = answers[index].value_or(if_absent_);
        }
        return Table{.values = elements_of(std::move(values)),
                     .found = elements_of(std::move(found))};
      } else {
        auto lists = gather_.take_flat_answers();
        return Table{.values = elements_of(std::move(lists.elements)),
                     .offsets = elements_of(std::move(lists.offsets)),
                     .found = elements_of(std::move(lists.found))};
      }
    });
  }

 private:
  UpdatesHandle updates_;
  std::shared_ptr<void> use_ = std::make_shared<char>();
  Gather<Part>& gather_;
  Value if_absent_{};
};

template <typename Container, bool IsErasable = false>
class TypedHandle final : public ContainerHandle {
 public:
  using Key = typename Container::Key;
  using Value = typename Container::Value;

  /// The container's constructor gets `arguments` before its options.
  TypedHandle(const Recipe& recipe, auto operation, auto... arguments)
      : updates_(recipe.updates),
        container_(make_member<Container>(
            updates_, [options = recipe.options, operation, arguments...](Updates& phases) {
              return std::make_shared<Container>(phases, arguments..., options, operation);
            })) {}

  void update(const pybind11::buffer& key_array, const pybind11::buffer& argument_array) override {
    const Buffer keys{key_array};
    const Buffer arguments{argument_array};
    if (keys.size() != arguments.size()) throw pybind11::value_error("give one value for each key");
    // In a shared library the check for two threads takes a call, so many rows share one.
    const auto try_rows = [&container = container_, key_mask = PaddingMask<Key>{keys},
                           mask = PaddingMask<Argument>{arguments}](
                              std::size_t count, Column<Key> key_column, Column<Argument> column) {
      return detail::ManyUpdates::try_each(container, count,
                                           MaskedColumn<Key>{key_column, key_mask},
                                           MaskedColumn<Argument>{column, mask});
    };
    offer_arrays(updates_, try_rows, keys.size(), PaddedRows<Key>{keys},
                 PaddedRows<Argument>{arguments});
  }

  void erase([[maybe_unused]] const pybind11::buffer& key_array) override {
    if constexpr (IsErasable) {
      const Buffer keys{key_array};
      const auto try_one = [&map = container_, mask = PaddingMask<Key>{keys}](const Key& key) {
        return map.try_erase(mask(key));
      };
      offer_arrays(updates_, one_by_one(try_one), keys.size(), PaddedRows<Key>{keys});
    } else {
      refuse();
    }
  }

  Elements owners(const pybind11::buffer& key_array) const override {
    const Buffer keys{key_array};
    PaddedRows<Key> rows{keys};
    const Column<Key> column = rows.part(0, keys.size());
    std::vector<Rank> ranks(keys.size());
    updates_.session->look([&] {
      for (std::size_t index = 0; index < ranks.size(); ++index) {
        ranks[index] = container_.owner(column[index]);
      }
    });
    return elements_of(std::move(ranks));
  }

  std::unique_ptr<GatherHandle> gather(const ConveyorOptions& options) const override {
    return std::make_unique<TypedGather<Part>>(updates_, container_,
                                               UpdateOptions{.conveyor = options});
  }

  ResumablePhase resumable_phase() const override {
    return ResumablePhase::of<Argument>(container_);
  }

  Statistics statistics() const override {
    return updates_.session->look([&] { return container_.statistics(); });
  }

  void reserve([[maybe_unused]] std::uint64_t keys) override {
    if constexpr (is_map) return call([&] { container_.reserve(keys); });
    refuse();
  }

  Elements local_values() const override {
    if constexpr (!is_map && Item<Value>) {
      return {std::as_writable_bytes(container_.local().values()), updates_.phases};
    }
    refuse();
  }

  Table local_entries() const override {
    return call([&] {
      const Part& part = container_.local();
      std::vector<Key> keys;
      keys.reserve(part.size());
      ValueColumns<Value> values{part.size()};
      const auto add = [&](const Key& key, const auto& value) {
        keys.push_back(key);
        values.add(value);
      };
      if constexpr (is_map && !Item<Value>) {
        part.for_each_list(add);
      } else {
        part.for_each(add);
      }
      Table table = values.take();
      table.keys = elements_of(std::move(keys));
      return table;
    });
  }

  std::size_t erase_local([[maybe_unused]] const pybind11::buffer& key_array) override {
    if constexpr (is_map) {
      const Buffer keys{key_array};
      PaddedRows<Key> rows{keys};
      return call([&, column = rows.part(0, keys.size())] {
        std::size_t erased = 0;
        for (std::size_t index = 0; index < keys.size(); ++index) {
          erased += container_.local().erase(column[index]) ? 1 : 0;
        }
        return erased;
      });
    }
    refuse();
  }

  void clear_local() override {
    if constexpr (is_map) return call([&] { container_.local().clear(); });
    refuse();
  }

  std::size_t peak_buffer_bytes() const override {
    return updates_.session->look([&] { return container_.local().peak_buffer_bytes(); });
  }

 private:
  using Part = std::remove_reference_t<decltype(std::declval<Container&>().local())>;
  using Argument = typename detail::PayloadOf<Value>::Type;
  static constexpr bool is_map = detail::CanErase<Part>;

  [[noreturn]] static void refuse() {
    throw pybind11::type_error("this container lacks that call");
  }
  template <typename Work>
  std::invoke_result_t<Work> call(Work work) const {
    return updates_.session->call(work);
  }

  UpdatesHandle updates_;
  Container& container_;
};

}  // namespace relay::python
