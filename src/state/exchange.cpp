#include "state/exchange.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <list>
#include <utility>

#include "os/streaming_copy.hpp"
#include "relay/updates/key.hpp"
#include "state/zero_bytes.hpp"
#include "state/zero_words.hpp"

namespace relay::state {
namespace {

using detail::Bytes;

/// Targets take turns, so that all their routes are busy at once.
constexpr int cells_per_turn = 32;
/// Only so many take turns, or each wait for room would begin with a try at every process of the
/// job.
constexpr std::size_t most_targets_at_once = 128;
/// About what send_sparse() may take of memory, beyond one message.
constexpr std::size_t most_packed_bytes = 1 << 20;

Bytes copy_of(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

std::vector<Bytes> split(const collectives::Bytes& gathered, Rank ranks) {
  std::vector<Bytes> by_rank;
  for (const auto part : detail::split_by_rank(gathered, ranks, /*sizes_may_differ=*/true)) {
    by_rank.push_back(restore_zero_bytes(copy_of(part)));
  }
  return by_rank;
}

}  // namespace

Exchange::Exchange(const Job& job, const ConveyorOptions& options, SpareBuffers& spares)
    : collectives_(job, options, large_cell_bytes),
      conveyor_(collectives_.conveyor()),
      spares_(spares),
      by_sender_(job.size()) {
  for (Rank rank = 1; rank < job.size() && !spans_hosts_; ++rank) {
    spans_hosts_ = job.host_of(rank) != job.host_of(0);
  }
}

void Exchange::begin(std::size_t cell_bytes, Receive receive) {
  receive_ = std::move(receive);
  conveyor_.begin(cell_bytes);
}

void Exchange::begin_in_background(std::size_t cell_bytes, Receive receive) {
  begin(cell_bytes, std::move(receive));
  conveyor_.set_in_background(is_in_background_ = true);
}

void Exchange::send(std::span<const Message> messages) {
  // Each has an order of its own, so that not all crowd the same target or route at once.
  const auto self = static_cast<std::uint64_t>(job().rank());
  std::vector<Message> sorted(messages.begin(), messages.end());
  std::ranges::stable_sort(sorted, {}, [&](const Message& message) {
    return std::pair{detail::hash_key(self << 32 | message.target), message.target};
  });
  std::vector<Outgoing> by_target;
  for (auto first = sorted.begin(); first != sorted.end();) {
    const auto is_for_another = [&](const Message& next) { return next.target != first->target; };
    const auto end = std::find_if(first, sorted.end(), is_for_another);
    by_target.push_back({{first, end}});
    first = end;
  }

  std::vector<Outgoing> active;
  while (!by_target.empty() || !active.empty()) {
    for (; !by_target.empty() && active.size() < most_targets_at_once; by_target.pop_back()) {
      active.push_back(by_target.back());
    }
    bool has_moved = false;
    for (Outgoing& outgoing : active) {
      for (int cell = 0; cell < cells_per_turn && push_cell(outgoing); ++cell) has_moved = true;
    }
    std::erase_if(active, [](const Outgoing& outgoing) { return outgoing.messages.empty(); });
    if (!has_moved) advance_and_pull(/*no_more_pushes=*/false);
  }
}

void Exchange::send_sparse(std::span<const Message> messages) {
  if (!spans_hosts_) return send(messages);
  std::vector<Message> batch;
  std::list<Bytes> packed;
  std::size_t packed_bytes = 0;
  for (Message message : messages) {
    if (std::optional<Bytes> smaller = leave_out_zeros(message.bytes)) {
      message.unpacked_size = message.bytes.size();
      message.bytes = packed.emplace_back(std::move(*smaller));
      packed_bytes += message.bytes.size();
    }
    batch.push_back(message);
    if (packed_bytes < most_packed_bytes) continue;
    send(std::exchange(batch, {}));
    packed.clear();
    packed_bytes = 0;
  }
  send(batch);
}

void Exchange::finish() {
  if (std::exchange(is_in_background_, false)) conveyor_.set_in_background(false);
  while (advance_and_pull(/*no_more_pushes=*/true)) {
  }
}

collectives::Bytes Exchange::run(detail::CollectiveKind kind, std::string_view own) {
  const detail::CollectiveCall call{
      .kind = kind, .sizes_may_differ = true, .own = std::as_bytes(std::span{own})};
  collectives_.begin(call);
  return collectives::complete(collectives_, call);
}

std::vector<Bytes> Exchange::gather(std::string_view bytes) {
  return split(run(detail::CollectiveKind::gather, drop_zero_bytes(bytes)), job().size());
}

Bytes Exchange::consult(MergedReports own,
                        const std::function<Bytes(const MergedReports&)>& answer) {
  const Time began = Clock::now();
  const RankTree& tree = collectives_.tree();
  collectives_.begin({.kind = detail::CollectiveKind::all_gather, .sizes_may_differ = true});
  for (const Rank child : tree.children) own.append(copy_of(collectives_.receive(child)));
  Bytes packed;
  if (tree.parent) {
    const Bytes merged = own.encode();
    collectives_.send({&*tree.parent, 1}, std::as_bytes(std::span{merged}));
    packed = copy_of(collectives_.receive(*tree.parent));
  } else {
    packed = drop_zero_bytes(answer(own));
  }
  collectives_.send(tree.children, std::as_bytes(std::span{packed}));
  collectives_.finish();
  // One may have waited for a process that was busy with something else.
  const Duration time = Clock::now() - began;
  latency_ = std::min(time, std::exchange(last_consulting_, time));
  return restore_zero_bytes(packed);
}

Bytes Exchange::broadcast(std::string_view bytes) {
  return copy_of(run(detail::CollectiveKind::broadcast, bytes));
}

void Exchange::barrier() {
  run(detail::CollectiveKind::barrier, {});
}

void Exchange::add_up_words(std::span<std::byte> words) {
  const auto add = [](collectives::Bytes& sum, std::span<const std::byte> next) {
    Add operation;
    detail::combine_elements<std::uint64_t>(operation, sum, next);
  };
  const detail::CollectiveCall call{
      .kind = detail::CollectiveKind::all_reduce, .own = words, .combine = add};
  collectives_.begin(call);
  std::ranges::copy(collectives::complete(collectives_, call), words.begin());
}

Bytes Exchange::scatter(std::span<const Bytes> by_rank) {
  std::vector<Bytes> packed(by_rank.size());
  std::vector<Message> messages;
  for (Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    packed[rank] = drop_zero_bytes(by_rank[rank]);
    messages.push_back({rank, 0, packed[rank]});
  }
  Bytes own;
  begin(small_cell_bytes,
        [&](Rank /*from*/, std::uint64_t /*tag*/, Bytes got) { own = std::move(got); });
  send(messages);
  finish();
  return restore_zero_bytes(own);
}

void Exchange::all_to_all(std::span<const Bytes> by_rank, std::size_t record_bytes,
                          const std::function<void(std::string_view record)>& receive) {
  const auto take = [&](Rank /*from*/, std::string_view record) { receive(record); };
  conveyor_.begin(record_bytes);
  for (Rank step = 0; step < job().size(); ++step) {
    const Rank target = (job().rank() + step) % job().size();
    for (auto left = std::as_bytes(std::span{by_rank[target]}); !left.empty();
         left = left.subspan(record_bytes)) {
      while (!conveyor_.push(target, left.first(record_bytes))) {
        advance_and_pull(/*no_more_pushes=*/false, take);
      }
    }
  }
  while (advance_and_pull(/*no_more_pushes=*/true, take)) {
  }
}

bool Exchange::push_cell(Outgoing& outgoing) {
  if (outgoing.messages.empty()) return false;
  const Message& message = outgoing.messages.front();
  const std::size_t cell_bytes = conveyor_.item_bytes();
  const std::size_t header_bytes = outgoing.cells_sent == 0 ? sizeof(Header) : 0;
  const std::size_t offset = outgoing.cells_sent * cell_bytes + header_bytes - sizeof(Header);
  const std::string_view piece = message.bytes.substr(offset, cell_bytes - header_bytes);

  // The processor does not foresee a message's next page.
  constexpr std::size_t lead_bytes = 4 * large_cell_bytes;
  if (offset + lead_bytes + cell_bytes < message.bytes.size()) {
    for (std::size_t at = 0; at < cell_bytes; at += 64) {
      __builtin_prefetch(piece.data() + lead_bytes + at);
    }
  }

  std::array<char, large_cell_bytes> padded;
  std::span<const char> cell = piece;
  if (piece.size() < cell_bytes) {
    const Header header{message.tag, message.bytes.size(), message.unpacked_size};
    padded.fill(0);
    std::memcpy(padded.data(), &header, header_bytes);
    std::ranges::copy(piece, padded.begin() + header_bytes);
    cell = std::span{padded}.first(cell_bytes);
  }
  if (!conveyor_.push(message.target, std::as_bytes(cell))) return false;

  ++outgoing.cells_sent;
  if (offset + piece.size() == message.bytes.size()) outgoing = {outgoing.messages.subspan(1)};
  return true;
}

bool Exchange::advance_and_pull(bool no_more_pushes) {
  return advance_and_pull(no_more_pushes,
                          [this](Rank from, std::string_view cell) { take_cell(from, cell); });
}

bool Exchange::advance_and_pull(bool no_more_pushes, const auto& take) {
  const Status status = conveyor_.advance(no_more_pushes);
  if (status == Status::failed) throw EpochFailed{};
  while (const auto arrival = conveyor_.pull()) {
    take(arrival->from,
         {reinterpret_cast<const char*>(arrival->item.data()), arrival->item.size()});
  }
  return status == Status::working;
}

void Exchange::take_cell(Rank from, std::string_view cell) {
  auto& [header, bytes, filled] = by_sender_[from];
  if (filled == 0) {
    header = detail::decode<Header>(cell);
    cell.remove_prefix(sizeof header);
    bytes = spares_.take(header.size);
    bytes.resize(header.size);
  }
  cell = cell.substr(0, header.size - filled);
  // A large message starts on a page, and would have left the cache before anyone reads it.
  if (header.size >= detail::huge_page_bytes && cell.size() == large_cell_bytes) {
    os::copy_past_cache(&bytes[filled], cell.data(), large_cell_bytes);
  } else {
    cell.copy(&bytes[filled], cell.size());
  }
  filled += cell.size();
  if (filled < header.size) return;
  filled = 0;
  os::order_copies();
  if (header.unpacked_size > 0) {
    const Bytes packed = std::exchange(bytes, spares_.take(header.unpacked_size));
    put_back_zeros(header.unpacked_size, packed, bytes);
  }
  receive_(from, header.tag, std::exchange(bytes, {}));
}

}  // namespace relay::state
