// The collectives of relay.h.
#include "relay/collectives/collectives.hpp"

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "errors.hpp"
#include "job.hpp"
#include "options.hpp"
#include "relay.h"

using relay::c::guarded;
using relay::c::required;
using relay::detail::CollectiveKind;

struct relay_collectives : relay::Collectives {
  using Collectives::Collectives;
  using Collectives::run;
};

namespace {

template <typename T>
std::span<T> span_of(T* first, std::size_t count, const char* what) {
  return {count == 0 ? first : required(first, what), count};
}

int report_failure(const relay::Collectives& all) {
  return relay::c::report(RELAY_FAILED, all.failure().value().message);
}

template <typename T>
int store(const relay::Collectives& all, const std::optional<std::vector<T>>& result,
          std::span<T> place) {
  if (!result) return report_failure(all);
  std::ranges::copy(*result, place.begin());
  return RELAY_DONE;
}

/// Replaces the values by call(all, a vector of them).
template <typename Call>
int replace_numbers(relay_collectives* handle, void* values, std::size_t count, relay_type type,
                    Call call) {
  return guarded([&] {
    relay::Collectives& all = *required(handle, "the collectives");
    const auto replace = [&]<typename T>(T* first) {
      const std::span<T> numbers = span_of(first, count, "the values");
      return store(all, call(all, std::vector<T>(numbers.begin(), numbers.end())), numbers);
    };
    switch (type) {
      case RELAY_INT64:
        return replace(static_cast<std::int64_t*>(values));
      case RELAY_UINT64:
        return replace(static_cast<std::uint64_t*>(values));
      case RELAY_DOUBLE:
        return replace(static_cast<double*>(values));
    }
    throw relay::MisuseError("give RELAY_INT64, RELAY_UINT64 or RELAY_DOUBLE as the type");
  });
}

}  // namespace

int relay_collectives_new(const relay_job* job, const relay_conveyor_options* options,
                          relay_collectives** all) {
  return guarded([&]() -> int {
    *required(all, "the place for the collectives") = nullptr;
    *all = new relay_collectives{required(job, "the job")->job, relay::c::translate(options)};
    return RELAY_OK;
  });
}

void relay_collectives_free(relay_collectives* all) {
  delete all;
}

int relay_barrier(relay_collectives* all) {
  return guarded([&]() -> int {
    if (required(all, "the collectives")->barrier() == relay::Status::done) return RELAY_DONE;
    return report_failure(*all);
  });
}

int relay_broadcast(relay_collectives* all, void* data, size_t bytes, int root) {
  return guarded([&] {
    required(all, "the collectives");
    const auto own = span_of(static_cast<std::byte*>(data), bytes, "the data");
    return store(*all, all->run({.kind = CollectiveKind::broadcast, .root = root, .own = own}),
                 own);
  });
}

int relay_all_gather(relay_collectives* all, const void* data, size_t bytes, void* by_rank) {
  return guarded([&] {
    const auto ranks = static_cast<std::size_t>(required(all, "the collectives")->job().size());
    const auto own = span_of(static_cast<const std::byte*>(data), bytes, "the data");
    const auto place = span_of(static_cast<std::byte*>(by_rank), bytes * ranks, "by_rank");
    return store(*all, all->run({.kind = CollectiveKind::all_gather, .own = own}), place);
  });
}

int relay_all_reduce(relay_collectives* all, void* values, size_t count, relay_type type,
                     relay_operation operation) {
  return replace_numbers(all, values, count, type, [=](auto& collectives, const auto& numbers) {
    switch (operation) {
      case RELAY_ADD:
        return collectives.all_reduce(numbers, relay::Add{});
      case RELAY_MIN:
        return collectives.all_reduce(numbers, relay::Min{});
      case RELAY_MAX:
        return collectives.all_reduce(numbers, relay::Max{});
    }
    throw relay::MisuseError("give RELAY_ADD, RELAY_MIN or RELAY_MAX as the operation");
  });
}

int relay_prefix_sum(relay_collectives* all, void* values, size_t count, relay_type type) {
  return replace_numbers(all, values, count, type, [](auto& collectives, const auto& numbers) {
    return collectives.prefix_sum(numbers);
  });
}
