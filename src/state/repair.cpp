// Rebuilding goes piece by piece, so that outputs travel while inputs still arrive.
#include "state/repair.hpp"

#include <algorithm>
#include <deque>
#include <utility>

#include "state/shard_view.hpp"

namespace relay::state {
namespace {

struct Tag {
  enum class Kind : std::uint8_t { whole_block, input_piece, output_piece };

  Kind kind = Kind::whole_block;
  /// Among the target's arrivals or rebuilds.
  std::uint64_t number = 0;
  std::uint64_t input = 0;

  std::uint64_t packed() const {
    return number << 16 | input << 8 | static_cast<std::uint8_t>(kind);
  }
  static Tag from(std::uint64_t packed) {
    return {static_cast<Kind>(packed & 0xff), packed >> 16, packed >> 8 & 0xff};
  }
};

/// The sums for one stripe's outputs. Each input's pieces come in their order.
class Rebuilder {
 public:
  explicit Rebuilder(const RepairOrders::Rebuild& orders)
      : orders_(&orders), pieces_by_input_(orders.inputs.size()) {
    std::vector<BlockId> outputs(orders.outputs.size());
    std::ranges::transform(orders.outputs, outputs.begin(), &RepairOrders::Delivery::block);
    factors_ = solve(orders.stripe, orders.inputs, outputs);
  }

  void add(std::size_t input, std::string_view piece) {
    const std::size_t place = pieces_by_input_.at(input)++ - pieces_sent_;
    if (place == sums_.size()) {
      const std::size_t bytes = std::min(piece_bytes, orders_->stripe.parity_bytes());
      sums_.emplace_back(orders_->outputs.size(), Bytes(bytes, 0));
    }
    std::vector<char*> targets;
    for (Bytes& sum : sums_[place]) targets.push_back(sum.data());
    add_multiples(piece, factors_[input], targets);
  }

  void send_finished(Exchange& exchange) {
    for (; pieces_sent_ < std::ranges::min(pieces_by_input_); ++pieces_sent_) {
      for (std::size_t output = 0; output < orders_->outputs.size(); ++output) {
        const auto& [block, holder, arrival] = orders_->outputs[output];
        const Tag tag{Tag::Kind::output_piece, arrival};
        exchange.send_sparse({static_cast<Rank>(holder), tag.packed(), sums_.front()[output]});
      }
      sums_.pop_front();
    }
  }

  bool is_done() const { return pieces_sent_ == orders_->stripe.pieces(); }

 private:
  const RepairOrders::Rebuild* orders_;
  std::vector<Factors> factors_;
  std::vector<std::size_t> pieces_by_input_;
  std::size_t pieces_sent_ = 0;
  /// For each piece that has not been sent: by output.
  std::deque<std::vector<Bytes>> sums_;
};

class Repair {
 public:
  Repair(Exchange& exchange, Store& store, const Manifest& manifest, const RepairOrders& orders)
      : exchange_(exchange),
        store_(store),
        manifest_(manifest),
        orders_(orders),
        rebuilders_(orders.rebuilds.begin(), orders.rebuilds.end()),
        arriving_(orders.arrivals.size()) {}

  void run() {
    exchange_.begin(Exchange::large_cell_bytes,
                    [this](Rank /*from*/, std::uint64_t tag, Bytes bytes) {
                      receive(Tag::from(tag), std::move(bytes));
                    });
    for (std::size_t piece = 0; contribute(piece); ++piece) send_finished();
    std::vector<Message> messages;
    for (const auto& [block, holder, arrival] : orders_.deliveries) {
      const Tag tag{Tag::Kind::whole_block, arrival};
      messages.push_back({static_cast<Rank>(holder), tag.packed(), bytes_of(block)});
    }
    exchange_.send_sparse(messages);
    while (!std::ranges::all_of(rebuilders_, &Rebuilder::is_done)) {
      exchange_.poll();
      send_finished();
    }
    exchange_.finish();
  }

 private:
  struct Arriving {
    Bytes bytes;
    bool is_whole = false;
  };

  std::string_view bytes_of(const BlockId& block) const {
    const HeldCommit& commit = store_.commits.at(manifest_.serial);
    return block.is_parity() ? commit.parities.at(block).bytes : commit.shards.at(block.shard);
  }

  /// Returns whether any input has that piece.
  bool contribute(std::size_t piece) {
    std::vector<Message> messages;
    for (const auto& [block, rebuilder, rebuild, input, pieces] : orders_.contributions) {
      if (piece >= pieces) continue;
      const Tag tag{Tag::Kind::input_piece, rebuild, input};
      messages.push_back(
          {static_cast<Rank>(rebuilder), tag.packed(), piece_of(bytes_of(block), piece)});
    }
    exchange_.send_sparse(messages);
    return !messages.empty();
  }

  void send_finished() {
    for (Rebuilder& rebuilder : rebuilders_) rebuilder.send_finished(exchange_);
  }

  void receive(const Tag& tag, Bytes bytes) {
    switch (tag.kind) {
      case Tag::Kind::whole_block:
        return enter(orders_.arrivals.at(tag.number), std::move(bytes));
      case Tag::Kind::input_piece:
        return rebuilders_.at(tag.number).add(tag.input, bytes);
      case Tag::Kind::output_piece:
        return add_piece(orders_.arrivals.at(tag.number), arriving_[tag.number], bytes);
    }
  }

  /// A block that is shorter than its stripe is followed by zeros.
  void add_piece(const RepairOrders::Arrival& arrival, Arriving& arriving, std::string_view piece) {
    if (arriving.is_whole) return;
    const auto& [block, stripe] = arrival;
    const auto member = std::ranges::find(stripe.members, block.shard, &Stripe::Member::shard);
    const std::size_t size = block.is_parity() ? stripe.parity_bytes() : member->bytes;
    arriving.bytes.reserve(size);
    arriving.bytes.append(piece.substr(0, size - arriving.bytes.size()));
    if (arriving.bytes.size() < size) return;
    if (!block.is_parity() && checksum_by_pieces(arriving.bytes) != member->checksum) {
      throw Error("a part of a commit that was rebuilt from its parity is not what was saved");
    }
    arriving.is_whole = true;
    enter(arrival, std::move(arriving.bytes));
  }

  void enter(const RepairOrders::Arrival& arrival, Bytes bytes) {
    HeldCommit& commit = store_.hold(manifest_);
    if (arrival.block.is_parity()) {
      commit.parities.emplace(arrival.block, Parity{arrival.stripe, std::move(bytes)});
    } else {
      commit.shards.emplace(arrival.block.shard, std::move(bytes));
    }
  }

  Exchange& exchange_;
  Store& store_;
  const Manifest& manifest_;
  const RepairOrders& orders_;
  std::vector<Rebuilder> rebuilders_;
  std::vector<Arriving> arriving_;
};

void drop(Store& store, const Manifest& manifest, const BlockId& block) {
  const auto held = store.commits.find(manifest.serial);
  if (held == store.commits.end()) return;
  block.is_parity() ? held->second.parities.erase(block) : held->second.shards.erase(block.shard);
}

}  // namespace

void repair(Exchange& exchange, Store& store, const Manifest& manifest,
            const RepairOrders& orders) {
  store.spares.clear();
  try {
    Repair{exchange, store, manifest, orders}.run();
  } catch (const std::bad_alloc&) {
    // Nobody relies on them yet, and this process needs room to end in good order.
    for (const auto& arrival : orders.arrivals) drop(store, manifest, arrival.block);
    throw;
  }
}

void drop_surplus(Store& store, const Manifest& manifest, const RepairOrders& orders) {
  for (const BlockId& block : orders.surplus) drop(store, manifest, block);
}

}  // namespace relay::state
