#include "collectives/tree_exchange.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <string_view>
#include <utility>

#include "api/abort_for_exception.hpp"
#include "api/job_access.hpp"
#include "api/two_threads.hpp"
#include "channel/checksum.hpp"
#include "os/text.hpp"

namespace relay::collectives {
namespace {

constexpr std::uint64_t kind_mask = 0xff;

/// So that a process which has made another conveyor in its place is found out.
ConveyorOptions labelled(ConveyorOptions options) {
  constexpr std::string_view name = "collectives";
  options.label = checksum(std::as_bytes(std::span{name}), options.label);
  return options;
}

std::uint64_t signature_of(const detail::CollectiveCall& call) {
  const std::array<std::uint64_t, 2> numbers{static_cast<std::uint64_t>(call.root),
                                             call.sizes_may_differ ? UINT64_MAX : call.own.size()};
  std::uint64_t hash = checksum(std::as_bytes(std::span{numbers}), /*seed=*/0);
  hash = checksum(std::as_bytes(std::span{call.type_name}), hash);
  hash = checksum(std::as_bytes(std::span{call.operation_name}), hash);
  return (hash & ~kind_mask) | static_cast<std::uint64_t>(call.kind);
}

const char* name_of_call(std::uint64_t signature) {
  constexpr std::array names{"barrier",    "broadcast", "all_reduce",
                             "prefix_sum", "gather",    "all_gather"};
  return names.at(signature & kind_mask);
}

}  // namespace

TreeExchange::TreeExchange(const Job& job, const ConveyorOptions& options,
                           std::size_t max_item_bytes)
    : ByteConveyor(job, labelled(options), max_item_bytes),
      job_to_abort_(job),
      tree_(job.rank(), job.size()) {
  if (tree_.parent) inboxes_.push_back({.from = *tree_.parent});
  for (const Rank child : tree_.children) inboxes_.push_back({.from = child});
}

void TreeExchange::begin(const detail::CollectiveCall& call) {
  ByteConveyor::begin(cell_bytes);
  signature_ = signature_of(call);
  operation_ = CodeLocation::of(call.operation_address);
  for (Inbox& inbox : inboxes_) inbox = {.from = inbox.from};
}

Bytes TreeExchange::receive(Rank neighbour) {
  Inbox& inbox = inbox_of(neighbour);
  while (inbox.size != inbox.bytes.size()) take_turn(/*no_more_pushes=*/false);
  return std::move(inbox.bytes);
}

/// The neighbours take turns, so that all their routes are busy at once. The last has the longest
/// way ahead of it, and so comes first.
void TreeExchange::send(std::span<const Rank> neighbours, std::span<const std::byte> bytes) {
  if (neighbours.empty()) return;
  std::array<std::byte, cell_bytes> cell{};
  const Header header{signature_, bytes.size(), operation_};
  std::memcpy(cell.data(), &header, sizeof header);
  std::size_t used = sizeof header;
  do {
    const std::size_t piece = std::min(bytes.size(), cell_bytes - used);
    std::ranges::copy(bytes.first(piece), cell.begin() + std::exchange(used, 0));
    bytes = bytes.subspan(piece);
    for (std::size_t left = neighbours.size(); left > 0; --left) {
      while (!push_item(neighbours[left - 1], cell.data(), cell_bytes)) {
        take_turn(/*no_more_pushes=*/false);
      }
    }
  } while (!bytes.empty());
  flush();
}

void TreeExchange::finish() {
  while (take_turn(/*no_more_pushes=*/true)) {
  }
}

std::optional<Failure> TreeExchange::failure() const {
  if (!has_refused_thread_) return ByteConveyor::failure();
  return job().failure().value_or(
      Failure{.reason = Reason::misuse, .message = two_threads_message(job())});
}

void TreeExchange::abandon() {
  has_aborted_ = true;
  abort_for_exception(job_to_abort_, "met an exception in a collective");
  while (advance(/*no_more_pushes=*/true) == Status::working) {
  }
}

TreeExchange::Inbox& TreeExchange::inbox_of(Rank neighbour) {
  return *std::ranges::lower_bound(inboxes_, neighbour, {}, &Inbox::from);
}

bool TreeExchange::take_turn(bool no_more_pushes) {
  note_caller(detail::CallerKind::awaits_the_end);
  const Status status = advance(no_more_pushes);
  if (status == Status::failed) throw EpochFailed{};
  if (status == Status::done) return false;
  while (!has_aborted_) {
    const auto arrival = pull();
    if (!arrival) break;
    take_cell(arrival->from, arrival->item);
  }
  return true;
}

void TreeExchange::take_cell(Rank from, std::span<const std::byte> cell) {
  Inbox& inbox = inbox_of(from);
  if (!inbox.size) {
    const auto header = detail::value_of_bytes<Header>(cell);
    if (header.signature != signature_ || header.operation.surely_differs_from(operation_)) {
      return reject(from, header.signature);
    }
    cell = cell.subspan(sizeof header);
    inbox.size = header.size;
    inbox.bytes.reserve(header.size);
  }
  cell = cell.first(std::min(cell.size(), *inbox.size - inbox.bytes.size()));
  inbox.bytes.insert(inbox.bytes.end(), cell.begin(), cell.end());
}

void TreeExchange::reject(Rank from, std::uint64_t signature) {
  has_aborted_ = true;
  const auto describe = [&](Rank rank, std::uint64_t its_signature) {
    return concat("rank ", rank, " (on ", job().host_of(rank), ") called ",
                  name_of_call(its_signature));
  };
  const bool is_same_kind = ((signature ^ signature_) & kind_mask) == 0;
  state::JobAccess{job_to_abort_}.report_mismatch(
      concat(describe(job().rank(), signature_), ", but ", describe(from, signature),
             is_same_kind ? " with another type, length, operation or root" : "",
             ". Make the same collective calls in the same order in every process"));
}

}  // namespace relay::collectives
