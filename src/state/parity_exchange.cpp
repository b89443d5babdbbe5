#include "state/parity_exchange.hpp"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "state/delta.hpp"

namespace relay::state {
namespace {

// A piece's tag has its number in the lower half.
constexpr std::uint64_t heading_tag = ParityExchange::flag | std::uint64_t{1} << 60;
constexpr std::uint64_t member_tag = heading_tag + 1;

std::size_t piece_in(std::uint64_t tag) {
  return static_cast<std::uint32_t>(tag);
}

std::string_view zeros(std::size_t count) {
  static const std::array<char, piece_bytes> all{};
  return {all.data(), count};
}

void add_to(char* target, std::string_view source) {
  for (std::size_t piece = 0; piece < pieces_in(source.size()); ++piece) {
    char* place = target + piece * piece_bytes;
    add_multiples(piece_of(source, piece), {1}, {&place, 1});
  }
}

/// The row whose holder collects that piece.
std::size_t collector_of(ShardId stripe, std::size_t piece, std::size_t rows) {
  return (stripe + piece) % rows;
}

/// The piece of the same round that this row's holder collects.
std::size_t piece_for(std::size_t row, ShardId stripe, std::size_t piece, std::size_t rows) {
  return piece / rows * rows + (row + rows - stripe % rows) % rows;
}

std::size_t in_whole_rounds(std::size_t bytes, std::size_t rows) {
  return (pieces_in(bytes) + rows - 1) / rows * rows * piece_bytes;
}

}  // namespace

ParityExchange::ParityExchange(Exchange& exchange, SpareBuffers& spares, HeldCommit& commit,
                               const HeldCommit* earlier)
    : exchange_(exchange), spares_(spares), commit_(commit), earlier_(earlier) {}

void ParityExchange::send_shard(ShardId id, const StripeSeat& seat, ShardView* shard,
                                std::string_view before) {
  const Manifest& manifest = commit_.manifest;
  const std::size_t size = shard != nullptr ? shard->size() : 0;
  const Heading heading{
      .stripe =
          manifest.first_shard(seat.first_origin, manifest.container_of(id)) + seat.first_shard,
      .holders = seat.holders,
      .column = seat.column,
      .sent_bytes = std::max(size, before.size())};
  const Bytes encoded = detail::encode(heading);
  for (const Rank holder : seat.holders) exchange_.send({holder, heading_tag, encoded});

  Bytes difference;
  for (std::size_t piece = 0; piece < pieces_in(heading.sent_bytes); ++piece) {
    std::string_view bytes = shard != nullptr ? shard->next_piece() : std::string_view{};
    if (const std::string_view old = piece_of(before, piece); !old.empty()) {
      difference.assign(bytes);
      difference.resize(std::max(bytes.size(), old.size()));
      add_to(difference.data(), old);
      bytes = difference;
    }
    send_piece(seat.holders[collector_of(heading.stripe, piece, seat.holders.size())], piece,
               bytes);
  }
  if (shard == nullptr) return;
  const Bytes member = detail::encode(Stripe::Member{id, seat.column, size, shard->checksum()});
  for (const Rank holder : seat.holders) exchange_.send({holder, member_tag, member});
}

void ParityExchange::send_piece(Rank target, std::size_t piece, std::string_view bytes) {
  if (bytes != zeros(bytes.size())) exchange_.send_sparse({target, flag | piece, bytes});
}

void ParityExchange::receive(Rank from, std::uint64_t tag, std::string_view bytes) {
  if (tag == heading_tag) return take_heading(from, detail::decode<Heading>(bytes));
  const auto [sums, column] = senders_.at(from);
  if (tag == member_tag)
    return sums->stripe.members.push_back(detail::decode<Stripe::Member>(bytes));
  const std::size_t rows = sums->holders.size();
  std::vector<char*> targets;
  for (std::size_t row = 0; row < rows; ++row) {
    const std::size_t place = piece_for(row, sums->stripe.name, piece_in(tag), rows);
    targets.push_back(&sums->bytes[place * piece_bytes]);
  }
  add_multiples(bytes, factors_of_column(column, rows), targets);
}

void ParityExchange::take_heading(Rank from, const Heading& heading) {
  Sums& sums = sums_[heading.stripe];
  if (sums.holders.empty()) start_sums(sums, heading);
  senders_[from] = {&sums, heading.column};
  sums.sent_bytes = std::max(sums.sent_bytes, heading.sent_bytes);
  const std::size_t bytes = in_whole_rounds(sums.sent_bytes, sums.holders.size());
  if (sums.bytes.size() < bytes) sums.bytes.resize(bytes);
  sums.is_vacated.resize(pieces_in(bytes));
}

void ParityExchange::start_sums(Sums& sums, const Heading& heading) {
  sums.stripe = {heading.stripe, static_cast<std::uint32_t>(heading.holders.size())};
  sums.holders = heading.holders;
  sums.own_row = std::ranges::find(sums.holders, commit_.origin) - sums.holders.begin();
  sums.bytes = spares_.take(in_whole_rounds(heading.sent_bytes, sums.holders.size()));
  sums.bytes.clear();
}

std::string_view ParityExchange::earlier_row_of(ShardId stripe) const {
  if (earlier_ == nullptr) return {};
  const auto held = earlier_->parities.lower_bound({stripe});
  if (held == earlier_->parities.end() || held->first.shard != stripe) return {};
  return held->second.bytes;
}

void ParityExchange::vacate(Sums& sums, std::size_t place) {
  if (sums.is_vacated.at(place)) return;
  sums.is_vacated[place] = true;
  const std::size_t piece = piece_for(sums.own_row, sums.stripe.name, place, sums.holders.size());
  if (piece == place) return;
  const std::size_t length = piece_of({sums.bytes.data(), sums.sent_bytes}, piece).size();
  const std::string_view sum{&sums.bytes[place * piece_bytes], length};
  if (sum == zeros(length)) return;
  std::optional<Bytes> packed = leave_out_zeros(sum);
  outgoing_.push_back(packed ? Outgoing{&sums, place, std::move(*packed), length}
                             : Outgoing{&sums, place, Bytes{sum}});
  std::fill_n(&sums.bytes[place * piece_bytes], length, 0);
}

void ParityExchange::send_outgoing() {
  for (; !outgoing_.empty(); outgoing_.pop_front()) {
    const auto& [sums, place, bytes, unpacked_size] = outgoing_.front();
    const ShardId name = sums->stripe.name;
    const std::size_t rows = sums->holders.size();
    const Rank holder = sums->holders[collector_of(name, place, rows)];
    exchange_.send({holder, heading_tag, detail::encode(name)});
    exchange_.send(
        {holder, flag | piece_for(sums->own_row, name, place, rows), bytes, unpacked_size});
  }
}

void ParityExchange::finish() {
  const auto receive = [this](Rank from, std::uint64_t tag, const Bytes& bytes) {
    Sums*& sums = senders_[from].sums;
    if (tag == heading_tag) return void(sums = &sums_.at(detail::decode<ShardId>(bytes)));
    vacate(*sums, piece_in(tag));
    add_to(&sums->bytes[piece_in(tag) * piece_bytes], bytes);
  };
  exchange_.begin(Exchange::large_cell_bytes, receive);
  // All stripes go in step, so that few sums come before their place is free.
  std::size_t places = 0;
  for (const auto& [name, sums] : sums_) places = std::max(places, sums.is_vacated.size());
  for (std::size_t place = 0; place < places; ++place) {
    for (auto& [name, sums] : sums_) {
      if (place < sums.is_vacated.size()) vacate(sums, place);
    }
    send_outgoing();
  }
  exchange_.finish();

  for (auto& [name, sums] : sums_) {
    if (sums.stripe.members.empty()) continue;
    std::ranges::sort(sums.stripe.members, {}, &Stripe::Member::column);
    // Every earlier member has been sent at its full length, so the row fits.
    add_to(sums.bytes.data(), earlier_row_of(name));
    sums.bytes.resize(sums.stripe.parity_bytes());
    commit_.parities.emplace(sums.stripe.parity(sums.own_row),
                             Parity{sums.stripe, std::move(sums.bytes)});
  }
}

}  // namespace relay::state
