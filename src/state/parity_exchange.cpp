#include "state/parity_exchange.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "state/delta.hpp"
#include "state/manifest_file.hpp"

namespace relay::state {
namespace {

// A piece's tag has its number in the lower half. If zeros are left out, its length comes next.
constexpr std::uint64_t heading_tag = ParityExchange::flag | std::uint64_t{1} << 60;
constexpr int length_shift = 32;

std::size_t piece_in(std::uint64_t tag) {
  return static_cast<std::uint32_t>(tag);
}

std::string_view zeros(std::size_t count) {
  static const std::array<char, piece_bytes> all{};
  return {all.data(), count};
}

void add_to(char* target, std::string_view source) {
  add_multiples(source, {1}, {&target, 1});
}

/// The row whose holder collects that piece.
std::size_t collector_of(ShardId stripe, std::size_t piece, std::size_t rows) {
  return (stripe + piece) % rows;
}

}  // namespace

ParityExchange::ParityExchange(Exchange& exchange, SpareBuffers& spares, HeldCommit& commit,
                               const HeldCommit* earlier, bool leaves_out_zeros)
    : exchange_(exchange),
      spares_(spares),
      commit_(commit),
      earlier_(earlier),
      leaves_out_zeros_(leaves_out_zeros) {}

void ParityExchange::send_shard(ShardId id, const StripeSeat& seat,
                                std::optional<std::string_view> shard, std::string_view before) {
  const Manifest& manifest = commit_.manifest;
  const std::string_view now = shard.value_or("");
  const Heading heading{
      .stripe =
          manifest.first_shard(seat.first_origin, manifest.container_of(id)) + seat.first_shard,
      .holders = seat.holders,
      .member = {id, seat.column, now.size(), checksum_of(now)},
      .is_member = shard.has_value(),
      .sent_bytes = std::max(now.size(), before.size())};
  const Bytes encoded = detail::encode(heading);
  for (const Rank holder : seat.holders) exchange_.send({holder, heading_tag, encoded});

  Bytes difference;
  for (std::size_t piece = 0; piece < pieces_in(heading.sent_bytes); ++piece) {
    std::string_view bytes = piece_of(now, piece);
    if (const std::string_view old = piece_of(before, piece); !old.empty()) {
      difference.assign(bytes);
      difference.resize(std::max(bytes.size(), old.size()));
      add_to(difference.data(), old);
      bytes = difference;
    }
    send_piece(seat.holders[collector_of(heading.stripe, piece, seat.holders.size())], piece,
               bytes);
  }
}

void ParityExchange::send_piece(Rank target, std::size_t piece, std::string_view bytes) {
  const std::string_view nothing = zeros(bytes.size());
  if (bytes == nothing) return;
  const auto changes = leaves_out_zeros_ ? find_changes(nothing, bytes) : std::nullopt;
  if (!changes || !does_delta_pay(*changes)) return exchange_.send({target, flag | piece, bytes});
  packed_.clear();
  append_delta(packed_, bytes, *changes);
  exchange_.send({target, flag | bytes.size() << length_shift | piece, packed_});
}

std::string_view ParityExchange::unpack(std::uint64_t tag, std::string_view bytes) {
  const std::size_t length = (tag & ~flag) >> length_shift;
  if (length == 0) return bytes;
  apply_delta(zeros(length), bytes, unpacked_);
  return unpacked_;
}

void ParityExchange::receive(Rank from, std::uint64_t tag, std::string_view bytes) {
  if (tag == heading_tag) return take_heading(from, detail::decode<Heading>(bytes));
  const auto [sums, column] = senders_.at(from);
  const std::size_t rows = sums->holders.size();
  std::vector<char*> targets;
  for (std::size_t row = 0; row < rows; ++row) {
    const std::size_t place = row == sums->own_row ? piece_in(tag) : piece_in(tag) / rows;
    targets.push_back(&sums->by_row[row][place * piece_bytes]);
  }
  add_multiples(unpack(tag, bytes), factors_of_column(column, rows), targets);
}

void ParityExchange::take_heading(Rank from, const Heading& heading) {
  Sums& sums = sums_[heading.stripe];
  if (sums.holders.empty()) start_sums(sums, heading);
  if (heading.is_member) sums.stripe.members.push_back(heading.member);
  senders_[from] = {&sums, heading.member.column};

  const std::size_t rows = sums.holders.size();
  const std::size_t collected_bytes =
      (pieces_in(heading.sent_bytes) + rows - 1) / rows * piece_bytes;
  for (std::size_t row = 0; row < rows; ++row) {
    const std::size_t bytes =
        row == sums.own_row ? heading.sent_bytes : std::min(heading.sent_bytes, collected_bytes);
    if (sums.by_row[row].size() < bytes) sums.by_row[row].resize(bytes);
  }
}

void ParityExchange::start_sums(Sums& sums, const Heading& heading) {
  sums.stripe = {heading.stripe, static_cast<std::uint32_t>(heading.holders.size())};
  sums.holders = heading.holders;
  sums.own_row = std::ranges::find(sums.holders, commit_.origin) - sums.holders.begin();
  sums.by_row.resize(sums.holders.size());
  Bytes& own = sums.by_row[sums.own_row] = spares_.take(heading.sent_bytes);
  own.clear();
  if (earlier_ == nullptr) return;
  const auto held = earlier_->parities.lower_bound({heading.stripe});
  if (held != earlier_->parities.end() && held->first.shard == heading.stripe) {
    own.assign(held->second.bytes);
  }
}

void ParityExchange::send_sums(Sums& sums) {
  const std::size_t rows = sums.holders.size();
  const Bytes name = detail::encode(sums.stripe.name);
  const Bytes& own = sums.by_row[sums.own_row];
  for (std::size_t row = 0; row < rows; ++row) {
    if (row == sums.own_row) continue;
    exchange_.send({sums.holders[row], heading_tag, name});
    for (std::size_t piece = 0; piece < pieces_in(own.size()); ++piece) {
      if (collector_of(sums.stripe.name, piece, rows) != sums.own_row) continue;
      const std::size_t length = piece_of(own, piece).size();
      send_piece(sums.holders[row], piece,
                 piece_of(sums.by_row[row], piece / rows).substr(0, length));
    }
    Bytes{}.swap(sums.by_row[row]);
  }
}

void ParityExchange::finish() {
  exchange_.begin(
      Exchange::large_cell_bytes, [this](Rank from, std::uint64_t tag, const Bytes& bytes) {
        Sums*& sums = senders_[from].sums;
        if (tag == heading_tag) {
          sums = &sums_.at(detail::decode<ShardId>(bytes));
        } else {
          add_to(&sums->by_row[sums->own_row][piece_in(tag) * piece_bytes], unpack(tag, bytes));
        }
      });
  for (auto& [name, sums] : sums_) send_sums(sums);
  exchange_.finish();

  for (auto& [name, sums] : sums_) {
    if (sums.stripe.members.empty()) continue;
    std::ranges::sort(sums.stripe.members, {}, &Stripe::Member::column);
    Bytes& own = sums.by_row[sums.own_row];
    own.resize(sums.stripe.parity_bytes());
    commit_.parities.emplace(sums.stripe.parity(sums.own_row), Parity{sums.stripe, std::move(own)});
  }
}

}  // namespace relay::state
