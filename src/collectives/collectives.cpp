// Every collective is one pass up the tree, and all but the barrier and gather() one pass down. The
// pass up is never left out, so that calls which differ always meet on some edge.
#include "relay/collectives/collectives.hpp"

#include <utility>

#include "collectives/tree_exchange.hpp"
#include "os/text.hpp"
#include "plan/reach.hpp"

namespace relay {
namespace {

using collectives::Bytes;
using collectives::TreeExchange;
using detail::CollectiveCall;
using detail::CollectiveKind;

/// Where sizes may differ, it comes before each process's bytes in a gather.
using Length = std::uint64_t;

void append(Bytes& bytes, std::span<const std::byte> more) {
  bytes.insert(bytes.end(), more.begin(), more.end());
}

void send_up(TreeExchange& exchange, std::span<const std::byte> bytes) {
  if (const auto& parent = exchange.tree().parent) exchange.send({&*parent, 1}, bytes);
}

/// Returns rank 0's `bytes` everywhere.
Bytes pass_down(TreeExchange& exchange, Bytes bytes) {
  if (const auto& parent = exchange.tree().parent) {
    bytes = Bytes{};
    bytes = exchange.receive(*parent);
  }
  exchange.send(exchange.tree().children, bytes);
  return bytes;
}

/// Returns the bytes of this process's subtree, end to end.
Bytes join_up(TreeExchange& exchange, Bytes bytes) {
  for (const Rank child : exchange.tree().children) append(bytes, exchange.receive(child));
  send_up(exchange, bytes);
  return bytes;
}

Bytes gather_up(TreeExchange& exchange, const CollectiveCall& call) {
  Bytes bytes;
  if (call.sizes_may_differ) append(bytes, detail::bytes_of_value(Length{call.own.size()}));
  append(bytes, call.own);
  return join_up(exchange, std::move(bytes));
}

Bytes broadcast(TreeExchange& exchange, const CollectiveCall& call) {
  Bytes bytes;
  if (exchange.job().rank() == call.root) append(bytes, call.own);
  return pass_down(exchange, join_up(exchange, std::move(bytes)));
}

Bytes all_reduce(TreeExchange& exchange, const CollectiveCall& call) {
  Bytes sum(call.own.begin(), call.own.end());
  for (const Rank child : exchange.tree().children) call.combine(sum, exchange.receive(child));
  send_up(exchange, sum);
  return pass_down(exchange, std::move(sum));
}

Bytes prefix_sum(TreeExchange& exchange, const CollectiveCall& call) {
  const RankTree& tree = exchange.tree();
  // For each child, the sum from this process up to just before that child.
  std::vector<Bytes> partial_sums;
  Bytes sum(call.own.begin(), call.own.end());
  for (const Rank child : tree.children) {
    partial_sums.push_back(sum);
    call.combine(sum, exchange.receive(child));
  }
  send_up(exchange, sum);

  Bytes below(call.sizes_may_differ ? 0 : call.own.size());
  if (tree.parent) below = exchange.receive(*tree.parent);
  for (std::size_t left = tree.children.size(); left > 0; --left) {
    // Rank 0's zero is nobody's value, and a type's own addition need not ignore it.
    sum = tree.parent ? below : partial_sums[left - 1];
    if (tree.parent) call.combine(sum, partial_sums[left - 1]);
    exchange.send({&tree.children[left - 1], 1}, sum);
  }
  return below;
}

Bytes pass_messages(TreeExchange& exchange, const CollectiveCall& call) {
  switch (call.kind) {
    case CollectiveKind::barrier:
      // The end of the epoch does the waiting.
      send_up(exchange, {});
      return {};
    case CollectiveKind::broadcast:
      return broadcast(exchange, call);
    case CollectiveKind::all_reduce:
      return all_reduce(exchange, call);
    case CollectiveKind::prefix_sum:
      return prefix_sum(exchange, call);
    case CollectiveKind::all_gather:
      return pass_down(exchange, gather_up(exchange, call));
    case CollectiveKind::gather:
      break;
  }
  Bytes gathered = gather_up(exchange, call);
  if (exchange.tree().parent) return {};
  return gathered;
}

}  // namespace

Bytes collectives::complete(TreeExchange& exchange, const CollectiveCall& call) {
  Bytes result = pass_messages(exchange, call);
  exchange.finish();
  return result;
}

std::vector<std::span<const std::byte>> detail::split_by_rank(std::span<const std::byte> gathered,
                                                              int ranks, bool sizes_may_differ) {
  std::vector<std::span<const std::byte>> by_rank;
  std::size_t size = gathered.size() / static_cast<std::size_t>(ranks);
  while (!gathered.empty()) {
    if (sizes_may_differ) {
      size = value_of_bytes<Length>(gathered);
      gathered = gathered.subspan(sizeof(Length));
    }
    by_rank.push_back(gathered.first(size));
    gathered = gathered.subspan(size);
  }
  return by_rank;
}

Collectives::Collectives(const Job& job, const ConveyorOptions& options) {
  const ReachesAlongTheTree reach;
  exchange_ = std::make_unique<TreeExchange>(job, options);
}

Collectives::Collectives(Collectives&& other) noexcept = default;
Collectives& Collectives::operator=(Collectives&& other) noexcept = default;
Collectives::~Collectives() = default;

Status Collectives::barrier() {
  return run({.kind = Kind::barrier}) ? Status::done : Status::failed;
}

std::optional<Bytes> Collectives::run(const CollectiveCall& call) {
  if (call.root < 0 || call.root >= job().size()) {
    throw MisuseError(concat("broadcast: rank ", job().rank(), " named rank ", call.root,
                             " as the root, but the job's ranks are 0 to ", job().size() - 1));
  }
  const auto entry = exchange_->enter();
  if (!entry) {
    exchange_->note_refused_thread();
    return std::nullopt;
  }
  exchange_->begin(call);
  try {
    return collectives::complete(*exchange_, call);
  } catch (const collectives::EpochFailed&) {
    return std::nullopt;
  } catch (...) {
    exchange_->abandon();
    throw;
  }
}

std::optional<Failure> Collectives::failure() const {
  return exchange().failure();
}

Statistics Collectives::statistics() const {
  return exchange().statistics();
}

const Job& Collectives::job() const {
  return exchange().job();
}

TreeExchange& Collectives::exchange() const {
  if (!exchange_) throw MisuseError("these collectives have been moved from");
  return *exchange_;
}

}  // namespace relay
