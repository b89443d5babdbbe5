// Lets many threads update containers at once. Each makes a handle of its own for each container:
//
//   #pragma omp parallel
//   {
//     relay::ThreadHandle own_counts{counts};
//   #pragma omp for
//     for (std::size_t index = 0; index < keys.size(); ++index) own_counts.add(keys[index], 1);
//   }
//   if (updates.finish() == relay::Status::failed) report(updates.failure()->lost);
//
// A handle has its container's calls that send. It gathers them, and hands them over in turn with
// the other threads, at the latest in flush() or as it is destroyed. It keeps their order, except
// for Add, Min and Max of integers, which the threads apply side by side.
// Only the thread that made it may call it, but any may destroy it.
#pragma once

#include <concepts>
#include <cstddef>
#include <span>
#include <type_traits>
#include <vector>

#include "relay/updates/byte_mailbox.hpp"
#include "relay/updates/container.hpp"
#include "relay/updates/detail/applying_batch.hpp"
#include "relay/updates/detail/thread_batch.hpp"
#include "relay/updates/hash_set.hpp"
#include "relay/updates/mailbox.hpp"

namespace relay {

/// Its updates go straight to their owners, as those of try_update() do.
template <typename Part, typename Operation, Item Argument>
class ThreadHandle<Container<Part, Operation, Argument>> {
  using Target = Container<Part, Operation, Argument>;
  using Key = typename Part::Key;

 public:
  explicit ThreadHandle(Target& container)
      : part_(container.part_), batch_(container.anchor_, outlet_of(container)) {}

  [[gnu::always_inline]] void update(const Key& key, const Argument& argument) {
    batch_.require_container();
    const detail::Place<Key> place = part_.place_of(key);
    batch_.add(place.owner, {place.local_key, argument});
  }
  [[gnu::always_inline]] void add(
      const Key& key, const Argument& amount) requires std::derived_from<Operation, Add> {
    update(key, amount);
  }
  [[gnu::always_inline]] void append(
      const Key& key, const Argument& element) requires detail::is_appending<Operation> {
    update(key, element);
  }
  [[gnu::always_inline]] void insert(
      const Key& key) requires std::same_as<Argument, detail::Present> {
    update(key, {});
  }
  void erase(const Key& key) requires detail::is_erasable<Operation> {
    batch_.require_container();
    const detail::Place<Key> place = part_.place_of(key);
    batch_.add(place.owner, {place.local_key, Argument{}, 1});
  }

  void flush() { batch_.flush(); }

 private:
  static auto& outlet_of(Target& container) {
    if constexpr (Target::commutes) {
      return container;
    } else {
      return container.chute_;
    }
  }

  const Part& part_;
  std::conditional_t<Target::commutes, detail::ApplyingBatch<Target, Operation>,
                     detail::TypedBatch<typename Target::Update>>
      batch_;
};

template <Item T>
class ThreadHandle<Mailbox<T>> {
 public:
  explicit ThreadHandle(Mailbox<T>& mailbox) : batch_(mailbox.anchor_, mailbox.chute_) {}

  [[gnu::always_inline]] void send(Rank target, const T& item) {
    batch_.require_container();
    batch_.add(target, item);
  }
  void flush() { batch_.flush(); }

 private:
  detail::TypedBatch<T> batch_;
};

template <>
class ThreadHandle<ByteMailbox> final : private detail::ThreadBatch {
 public:
  explicit ThreadHandle(ByteMailbox& mailbox)
      : ThreadBatch(mailbox.anchor_, step_bytes), mailbox_(mailbox) {}
  ThreadHandle(const ThreadHandle&) = delete;
  ThreadHandle& operator=(const ThreadHandle&) = delete;
  ~ThreadHandle() { hand_over(); }

  void send(Rank target, std::span<const std::byte> item);
  using ThreadBatch::flush;

 private:
  void send_all() override;

  ByteMailbox& mailbox_;
  /// Each item follows its size and its target.
  std::vector<std::byte> bytes_;
};

template <typename Part, typename Operation, Item Argument>
ThreadHandle(Container<Part, Operation, Argument>&)
    -> ThreadHandle<Container<Part, Operation, Argument>>;
template <Item T>
ThreadHandle(Mailbox<T>&) -> ThreadHandle<Mailbox<T>>;
ThreadHandle(ByteMailbox&)->ThreadHandle<ByteMailbox>;

}  // namespace relay
