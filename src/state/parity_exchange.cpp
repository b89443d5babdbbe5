#include "state/parity_exchange.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "state/manifest_file.hpp"

namespace relay::state {
namespace {

struct Tag {
  /// A member is announced to every holder before its first chunk.
  enum class Kind : std::uint8_t { member, chunk, sum };
  static constexpr int chunk_bits = 25;

  Kind kind = Kind::member;
  ShardId stripe = 0;
  std::uint64_t chunk = 0;

  std::uint64_t packed() const {
    return ParityExchange::flag | (stripe << chunk_bits | chunk) << 2 |
           static_cast<std::uint8_t>(kind);
  }
  static Tag from(std::uint64_t packed) {
    const std::uint64_t numbers = (packed & ~ParityExchange::flag) >> 2;
    return {static_cast<Kind>(packed & 3), numbers >> chunk_bits, numbers % (1U << chunk_bits)};
  }
};

/// The row whose holder collects that chunk.
std::size_t collector_of(ShardId stripe, std::size_t chunk, std::size_t rows) {
  return (stripe + chunk) % rows;
}

}  // namespace

std::string_view ParityExchange::Chunks::of(std::string_view block, std::size_t chunk) const {
  return block.substr(std::min(chunk * bytes, block.size()), bytes);
}

/// Every holder should collect a few chunks of each shard. If a shard were one, chance would give
/// some node nearly twice the mean to take in.
ParityExchange::Chunks ParityExchange::chunks_of(ShardId shard, std::size_t rows) const {
  constexpr std::size_t plain_chunks_per_row = 4;
  constexpr std::size_t least_bytes = std::size_t{8} << 10;
  const Manifest& manifest = commit_.manifest;
  const std::size_t mean_bytes =
      manifest.pieces[manifest.piece_of(shard)].plain_bytes / manifest.ranks / shards_per_part;
  const std::size_t wanted = std::max(mean_bytes / rows / plain_chunks_per_row, least_bytes);
  return {wanted >= chunk_bytes ? chunk_bytes : Exchange::size_without_padding(wanted)};
}

std::size_t ParityExchange::Row::chunk_of(std::size_t row, std::size_t round) const {
  return round * stripe.rows + (row + stripe.rows - stripe.name % stripe.rows) % stripe.rows;
}

bool ParityExchange::Row::is_whole() const {
  return has_all_members() && rounds_swapped == missing.size() &&
         sums_come == chunks.count_in(stripe.parity_bytes());
}

ParityExchange::ParityExchange(Exchange& exchange, SpareBuffers& spares, HeldCommit& commit,
                               const StripePlaces& places,
                               std::span<const std::size_t> coded_pieces)
    : exchange_(exchange), spares_(spares), commit_(commit), places_(places) {
  for (const std::size_t piece : coded_pieces) {
    for (const RowPlace& place : places.rows) {
      const ShardId name =
          commit.manifest.first_shard(place.first_origin, piece) + place.first_shard;
      const auto rows = static_cast<std::uint32_t>(place.holders.size());
      rows_.emplace(name, Row{&place, {name, rows}, chunks_of(name, rows)});
    }
  }
}

ShardId ParityExchange::stripe_of(ShardId member) const {
  const StripeSeat& seat = places_.seats[member % shards_per_part];
  const Manifest& manifest = commit_.manifest;
  return manifest.first_shard(seat.first_origin, manifest.piece_of(member)) + seat.first_shard;
}

void ParityExchange::send(std::span<const Member> members) {
  std::vector<Bytes> announced;
  announced.reserve(members.size());
  std::vector<Message> messages;
  for (const auto& [id, bytes] : members) {
    const StripeSeat& seat = places_.seats[id % shards_per_part];
    commit_.stripe_of[id] = stripe_of(id);
    announced.push_back(
        detail::encode(Stripe::Member{id, seat.column, bytes.size(), checksum_of(bytes)}));
    const Tag tag{Tag::Kind::member, stripe_of(id)};
    for (const Rank holder : seat.holders)
      messages.push_back({holder, tag.packed(), announced.back()});
  }
  for (std::size_t round = 0; !messages.empty(); ++round) {
    exchange_.send_sparse(std::exchange(messages, {}));
    swap_finished_rounds();
    for (const auto& [id, bytes] : members) {
      const std::vector<Rank>& holders = places_.seats[id % shards_per_part].holders;
      const Chunks chunks = chunks_of(id, holders.size());
      const std::size_t end = std::min((round + 1) * holders.size(), chunks.count_in(bytes.size()));
      for (std::size_t chunk = round * holders.size(); chunk < end; ++chunk) {
        const Tag tag{Tag::Kind::chunk, stripe_of(id), chunk};
        messages.push_back({holders[collector_of(tag.stripe, chunk, holders.size())], tag.packed(),
                            chunks.of(bytes, chunk)});
      }
    }
  }
}

void ParityExchange::receive(Rank from, std::uint64_t packed_tag, Bytes bytes) {
  const Tag tag = Tag::from(packed_tag);
  Row& row = rows_.at(tag.stripe);
  const std::size_t rows = row.stripe.rows;
  const std::size_t round = tag.chunk / rows;
  switch (tag.kind) {
    case Tag::Kind::member:
      return take_member(row, from, detail::decode<Stripe::Member>(bytes));
    case Tag::Kind::chunk: {
      --row.missing.at(round);
      std::vector<char*> targets;
      for (std::size_t other = 0; other < rows; ++other) {
        targets.push_back(&row.bytes[row.chunk_of(other, round) * row.chunks.bytes]);
      }
      return add_multiples(bytes, factors_of_column(row.column_of_rank.at(from), rows), targets);
    }
    case Tag::Kind::sum:
      ++row.sums_come;
      if (round >= row.rounds_swapped) return void(row.early.emplace(tag.chunk, std::move(bytes)));
      bytes.copy(&row.bytes[tag.chunk * row.chunks.bytes], bytes.size());
  }
}

void ParityExchange::take_member(Row& row, Rank from, const Stripe::Member& member) {
  row.stripe.members.push_back(member);
  row.column_of_rank[from] = member.column;
  const std::size_t chunks = row.chunks.count_in(member.bytes);
  const std::size_t rounds = (chunks + row.stripe.rows - 1) / row.stripe.rows;
  if (rounds > row.missing.size()) {
    const std::size_t bytes = rounds * row.stripe.rows * row.chunks.bytes;
    if (row.missing.empty()) {
      row.bytes = spares_.take(bytes);
      row.bytes.clear();
    }
    row.bytes.resize(bytes);
    row.missing.resize(rounds);
  }
  for (std::size_t round = 0; row.chunk_of(row.place->row, round) < chunks; ++round) {
    ++row.missing[round];
  }
}

void ParityExchange::swap_finished_rounds() {
  for (auto& [name, row] : rows_) {
    while (row.has_all_members() && row.rounds_swapped < row.missing.size() &&
           row.missing[row.rounds_swapped] == 0) {
      swap_round(row);
    }
  }
}

/// All members have been announced, so nothing that comes meanwhile moves the row's bytes.
void ParityExchange::swap_round(Row& row) {
  const std::size_t round = row.rounds_swapped;
  const std::size_t own = row.chunk_of(row.place->row, round);
  const std::size_t length =
      row.chunks.of({row.bytes.data(), row.stripe.parity_bytes()}, own).size();
  if (length > 0) {
    const Tag tag{Tag::Kind::sum, row.stripe.name, own};
    std::vector<Message> messages;
    for (std::size_t other = 0; other < row.stripe.rows; ++other) {
      if (other == row.place->row) continue;
      const char* const sum = &row.bytes[row.chunk_of(other, round) * row.chunks.bytes];
      messages.push_back({row.place->holders[other], tag.packed(), {sum, length}});
    }
    exchange_.send_sparse(messages);
    ++row.sums_come;
  }
  ++row.rounds_swapped;
  while (!row.early.empty() && row.early.begin()->first / row.stripe.rows == round) {
    const auto sum = row.early.extract(row.early.begin());
    sum.mapped().copy(&row.bytes[sum.key() * row.chunks.bytes], sum.mapped().size());
  }
}

void ParityExchange::finish_rows() {
  const auto is_whole = [](const auto& named) { return named.second.is_whole(); };
  for (swap_finished_rounds(); !std::ranges::all_of(rows_, is_whole); swap_finished_rounds()) {
    exchange_.poll();
  }
  for (auto& [name, row] : rows_) {
    std::ranges::sort(row.stripe.members, {}, &Stripe::Member::column);
    const std::size_t size = row.stripe.parity_bytes();
    // A small row would keep mostly the padding of its last round.
    if (size < row.bytes.size() / 8 * 7) row.bytes = row.bytes.substr(0, size);
    row.bytes.resize(size);
    commit_.parities.emplace(row.stripe.parity(row.place->row),
                             Parity{row.stripe, FrozenBytes{std::move(row.bytes)}});
  }
  rows_.clear();
}

}  // namespace relay::state
