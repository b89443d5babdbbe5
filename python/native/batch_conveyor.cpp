#include "batch_conveyor.hpp"

#include <algorithm>
#include <cstring>
#include <string>
#include <type_traits>

#include "relay/arrivals.hpp"

namespace relay::python {
namespace {

template <std::size_t Bytes>
constexpr std::integral_constant<std::size_t, Bytes> fixed_size{};

/// Calls loop(item_bytes), with a constant for the usual sizes, which saves a call an item.
std::size_t with_size(std::size_t item_bytes, auto loop) {
  switch (item_bytes) {
    case 4:
      return loop(fixed_size<4>);
    case 8:
      return loop(fixed_size<8>);
    case 12:
      return loop(fixed_size<12>);
    case 16:
      return loop(fixed_size<16>);
    case 24:
      return loop(fixed_size<24>);
    case 32:
      return loop(fixed_size<32>);
    default:
      return loop(item_bytes);
  }
}

[[noreturn]] void reject_target(const Job& job, std::int64_t target) {
  throw MisuseError("push: rank " + std::to_string(job.rank()) + " pushed to rank " +
                    std::to_string(target) + ", but the job's ranks are 0 to " +
                    std::to_string(job.size() - 1));
}

}  // namespace

std::size_t BatchConveyor::push(const Outgoing& batch, std::size_t next) {
  const auto push_to = [&](auto targets) {
    return with_size(item_bytes_,
                     [&](auto item_bytes) { return push_sized(targets, batch, next, item_bytes); });
  };
  return std::visit(push_to, batch.targets);
}

std::size_t BatchConveyor::pull(const Incoming& batch, std::size_t next) {
  return with_size(item_bytes_,
                   [&](auto item_bytes) { return pull_sized(batch, next, item_bytes); });
}

template <typename Target, typename Size>
std::size_t BatchConveyor::push_sized(Column<Target> targets, const Outgoing& batch,
                                      std::size_t next, Size item_bytes) {
  // Local copies stay in registers, although a push stores bytes that could be anything.
  const std::byte* const items = batch.items;
  const std::size_t count = batch.count;
  const auto ranks = static_cast<std::uint64_t>(job().size());
  const std::size_t first = next;
  for (; next < count; ++next) {
    const Target target = targets[next];
    if (static_cast<std::uint64_t>(target) >= ranks) [[unlikely]] {
      if (next == first) reject_target(job(), target);
      break;
    }
    if (!push_item(static_cast<Rank>(target), items + next * item_bytes, item_bytes)) break;
  }
  return next;
}

template <typename Size>
std::size_t BatchConveyor::pull_sized(Incoming batch, std::size_t next, Size item_bytes) {
  while (next < batch.room) {
    const detail::Records records = pull_records(item_bytes, batch.room - next);
    const Arrivals<std::span<const std::byte>> arrivals{records};
    if (arrivals.empty()) break;
    // Without tags, the records are bare items from one sender.
    if (records.record_bytes == item_bytes) {
      std::memcpy(batch.items + next * item_bytes, records.first, records.count * item_bytes);
      std::fill_n(batch.senders + next, records.count, arrivals[0].from);
      next += records.count;
      continue;
    }
    for (const auto& [item, from] : arrivals) {
      batch.senders[next] = from;
      std::memcpy(batch.items + next * item_bytes, item.data(), item_bytes);
      ++next;
    }
  }
  return next;
}

}  // namespace relay::python
