// The functions of relay.h that deal with a conveyor.
// Those that move items are flattened, or each lambda on the way would cost a call.
#include <cstddef>
#include <cstring>
#include <type_traits>
#include <utility>
#include <variant>

#include "api/two_threads.hpp"
#include "elastic_conveyor.hpp"
#include "errors.hpp"
#include "fixed_conveyor.hpp"
#include "job.hpp"
#include "options.hpp"
#include "plan/wish.hpp"
#include "relay.h"
#include "relay/base/window.h"

using relay::MisuseError;
using relay::c::ElasticConveyor;
using relay::c::FixedConveyor;
using relay::c::guarded;
using relay::c::required;

struct relay_conveyor {
  std::variant<FixedConveyor, ElasticConveyor> kind;
};

namespace {

template <typename Kind, typename... More>
int make(const relay_job* job, const relay_conveyor_options* options, relay_conveyor** conveyor,
         More... more) {
  return guarded([&]() -> int {
    *required(conveyor, "the place for the conveyor") = nullptr;
    *conveyor = new relay_conveyor{
        decltype(relay_conveyor::kind){std::in_place_type<Kind>, required(job, "the job")->job,
                                       relay::c::translate(options), more...}};
    return RELAY_OK;
  });
}

/// Calls `body` with the conveyor, of whichever kind.
template <typename Handle, typename Body>
auto with_conveyor(Handle* handle, Body body) noexcept {
  return guarded([&] { return std::visit(body, required(handle, "the conveyor")->kind); });
}

/// The same inside the thread guard, for a call that has no way to say "not now".
template <typename Body>
auto with_conveyor_alone(relay_conveyor* handle, Body body) noexcept {
  return with_conveyor(handle, [&](auto& conveyor) {
    const auto entry = conveyor.enter();
    if (!entry) throw MisuseError(relay::two_threads_message(conveyor.job()));
    return body(conveyor);
  });
}

/// For a push or a pull, which also gets the item size. Beside another thread it moves nothing.
template <typename Body>
auto with_items(relay_conveyor* handle, Body body) noexcept {
  return with_conveyor(handle, [&](auto& conveyor) {
    const auto entry = conveyor.enter();
    return entry ? conveyor.with_item_bytes([&](auto bytes) { return body(conveyor, bytes); }) : 0;
  });
}

ElasticConveyor& elastic(relay_conveyor* handle) {
  auto* const conveyor = std::get_if<ElasticConveyor>(&required(handle, "the conveyor")->kind);
  if (conveyor != nullptr) return *conveyor;
  throw MisuseError("items of variable size need a conveyor from relay_conveyor_new_elastic()");
}

FixedConveyor* as_fixed(relay_conveyor* handle) {
  return handle != nullptr ? std::get_if<FixedConveyor>(&handle->kind) : nullptr;
}

[[gnu::flatten, gnu::noinline]] int push_in_full(relay_conveyor* handle, int target,
                                                 const void* item) {
  return with_items(handle, [&](auto& conveyor, auto bytes) -> int {
    return conveyor.push(target, required(item, "the item"), bytes);
  });
}

[[gnu::flatten, gnu::noinline]] int pull_in_full(relay_conveyor* handle, void* item, int* from) {
  return with_items(handle, [&](auto& conveyor, auto bytes) -> int {
    return conveyor.pull(required(item, "the place for the item"), from, bytes);
  });
}

/// Counts the steps that succeed. Misuse after the first is left for the next call to find,
/// because the caller must learn how many items have moved.
template <typename Step>
std::ptrdiff_t count_steps(std::size_t limit, Step step) {
  std::size_t count = 0;
  try {
    while (count < limit && step(count)) ++count;
  } catch (const MisuseError&) {
    if (count == 0) throw;
  }
  return static_cast<std::ptrdiff_t>(count);
}

template <typename TargetOf>
std::ptrdiff_t push_batch(relay_conveyor* handle, TargetOf target_of, const void* items,
                          std::size_t count) {
  return with_items(handle, [&](auto& conveyor, auto bytes) {
    return count_steps(count, [&](std::size_t index) {
      const auto* const first = static_cast<const std::byte*>(required(items, "the items"));
      return conveyor.push(target_of(index), first + index * bytes, bytes);
    });
  });
}

/// place_of(bytes) says where the caller is to find them, and runs inside the thread guard.
int pull_sized(relay_conveyor* handle, relay_item* item, auto place_of) {
  return guarded([&] {
    required(item, "the place for the item");
    const auto entry = elastic(handle).enter();
    const auto arrival = entry ? elastic(handle).pull() : std::nullopt;
    if (arrival) *item = {place_of(arrival->item), arrival->item.size(), arrival->from};
    return arrival ? 1 : 0;
  });
}

}  // namespace

int relay_conveyor_new(const relay_job* job, size_t max_item_bytes,
                       const relay_conveyor_options* options, relay_conveyor** conveyor) {
  return make<FixedConveyor>(job, options, conveyor, max_item_bytes);
}

int relay_conveyor_new_elastic(const relay_job* job, size_t max_item_bytes,
                               const relay_conveyor_options* options, relay_conveyor** conveyor) {
  return make<ElasticConveyor>(job, options, conveyor, max_item_bytes,
                               relay::c::assembly_bytes(options));
}

int relay_conveyor_new_by_wish(const relay_job* job, size_t max_item_bytes, bool is_elastic,
                               const relay_conveyor_options* options, relay_conveyor** conveyor) {
  const relay::BoundIsAWish wish;
  return is_elastic ? relay_conveyor_new_elastic(job, max_item_bytes, options, conveyor)
                    : relay_conveyor_new(job, max_item_bytes, options, conveyor);
}

void relay_conveyor_free(relay_conveyor* conveyor) {
  delete conveyor;
}

int relay_begin(relay_conveyor* handle, size_t item_bytes, relay_ending ending) {
  return with_conveyor_alone(handle, [&](auto& conveyor) -> int {
    // C lets an enum hold any int, which C++ may not read as that enum.
    std::underlying_type_t<relay_ending> number = 0;
    std::memcpy(&number, &ending, sizeof number);
    if (number != RELAY_WHEN_CLOSED && number != RELAY_WHEN_QUIET) {
      throw MisuseError("begin: give RELAY_WHEN_CLOSED or RELAY_WHEN_QUIET as the ending");
    }
    conveyor.begin(item_bytes, ending == RELAY_WHEN_QUIET ? relay::Ending::when_quiet
                                                          : relay::Ending::when_closed);
    return RELAY_OK;
  });
}

int relay_advance(relay_conveyor* handle, bool no_more_pushes) {
  return with_conveyor_alone(handle, [&](auto& conveyor) -> int {
    const relay::Status status = conveyor.advance(no_more_pushes);
    if (status == relay::Status::failed) {
      return relay::c::report(RELAY_FAILED, conveyor.job().failure().value().message);
    }
    return status == relay::Status::done ? RELAY_DONE : RELAY_WORKING;
  });
}

[[gnu::flatten]] int relay_push(relay_conveyor* handle, int target, const void* item) {
  FixedConveyor* const fixed = as_fixed(handle);
  if (fixed != nullptr && item != nullptr && fixed->push_at_once(target, item)) return 1;
  return push_in_full(handle, target, item);
}

[[gnu::flatten]] int relay_pull(relay_conveyor* handle, void* item, int* from) {
  FixedConveyor* const fixed = as_fixed(handle);
  if (fixed != nullptr && item != nullptr && fixed->pull_at_once(item, from)) return 1;
  return pull_in_full(handle, item, from);
}

int relay_unpull(relay_conveyor* handle) {
  return with_conveyor_alone(handle, [](auto& conveyor) -> int {
    conveyor.unpull();
    return RELAY_OK;
  });
}

[[gnu::flatten]] ptrdiff_t relay_push_many(relay_conveyor* handle, const int* targets,
                                           const void* items, size_t count) {
  const auto target_of = [=](std::size_t index) { return required(targets, "the targets")[index]; };
  return push_batch(handle, target_of, items, count);
}

[[gnu::flatten]] ptrdiff_t relay_push_many_to(relay_conveyor* handle, int target, const void* items,
                                              size_t count) {
  const auto target_of = [=](std::size_t) { return target; };
  return push_batch(handle, target_of, items, count);
}

[[gnu::flatten]] ptrdiff_t relay_pull_many(relay_conveyor* handle, void* items, int* senders,
                                           size_t capacity) {
  return with_items(handle, [&](auto& conveyor, auto bytes) {
    const std::ptrdiff_t count = count_steps(capacity, [&](std::size_t index) {
      auto* const first = static_cast<std::byte*>(required(items, "the place for the items"));
      return conveyor.pull(first + index * bytes, senders ? senders + index : nullptr, bytes);
    });
    conveyor.forbid_unpull();
    return count;
  });
}

ptrdiff_t relay_pull_batch(relay_conveyor* handle, relay_batch* batch, int* senders,
                           size_t max_items) {
  return guarded([&]() -> std::ptrdiff_t {
    required(batch, "the place for the batch");
    FixedConveyor* const fixed = as_fixed(required(handle, "the conveyor"));
    if (fixed == nullptr) throw MisuseError("an elastic conveyor has no batches to lend");
    const auto entry = fixed->enter();
    const auto records =
        entry ? fixed->pull_records(fixed->item_bytes(), max_items) : relay::detail::Records{};
    *batch = {records.first, records.record_bytes};
    const relay::Arrivals<std::span<const std::byte>> arrivals{records};
    for (std::size_t index = 0; senders != nullptr && index < records.count; ++index) {
      senders[index] = arrivals[index].from;
    }
    return static_cast<std::ptrdiff_t>(records.count);
  });
}

void relay_conveyor_lend_windows(relay_conveyor* handle, relay_windows* windows) {
  FixedConveyor* const fixed = as_fixed(handle);
  if (fixed == nullptr) return;
  // windows.cpp checks that the layouts agree.
  windows->push = reinterpret_cast<const relay_push_state*>(&fixed->push_state());
  windows->pull = reinterpret_cast<relay_pull_state*>(&fixed->pull_state());
  windows->gate = reinterpret_cast<const relay_gate*>(&fixed->gate());
  windows->find_marks = [] {
    return reinterpret_cast<relay_thread_marks*>(&relay::detail::own_marks);
  };
}

int relay_push_sized(relay_conveyor* handle, int target, const void* item, size_t bytes) {
  return guarded([&]() -> int {
    if (bytes > 0) required(item, "the item");
    const auto entry = elastic(handle).enter();
    return entry && elastic(handle).push(target, item, bytes);
  });
}

int relay_pull_sized(relay_conveyor* handle, relay_item* item) {
  return pull_sized(handle, item, [](auto bytes) { return bytes.data(); });
}

int relay_pull_sized_into(relay_conveyor* handle, relay_item* item, void* buffer) {
  return pull_sized(handle, item,
                    [=](auto bytes) { return std::memcpy(buffer, bytes.data(), bytes.size()); });
}

int relay_conveyor_statistics(const relay_conveyor* handle, relay_statistics* statistics) {
  return with_conveyor(handle, [&](const auto& conveyor) -> int {
    const relay::Statistics counts = conveyor.statistics();
    *required(statistics, "the place for the statistics") = {
        .epochs_done = counts.epochs_done,
        .pushed = counts.pushed,
        .refused = counts.refused,
        .pulled = counts.pulled,
        .forwarded = counts.forwarded,
        .frames_sent = counts.frames_sent,
        .wire_bytes = counts.wire_bytes,
        .naps = counts.naps,
        .hops = counts.hops,
        .neighbours = counts.neighbours,
        .memory_bound_bytes = counts.memory_bound_bytes};
    return RELAY_OK;
  });
}
