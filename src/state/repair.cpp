// Rebuilding goes chunk by chunk, so that outputs travel while inputs still arrive.
#include "state/repair.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "state/manifest_file.hpp"
#include "state/zero_bytes.hpp"

namespace relay::state {
namespace {

struct Tag {
  enum class Kind : std::uint8_t { whole_block, input_chunk, output_chunk };

  Kind kind = Kind::whole_block;
  /// Of an arrival or a rebuild.
  std::uint64_t number = 0;
  std::uint64_t input = 0;

  std::uint64_t packed() const {
    return number << 16 | input << 8 | static_cast<std::uint8_t>(kind);
  }
  static Tag from(std::uint64_t packed) {
    return {static_cast<Kind>(packed & 0xff), packed >> 16, packed >> 8 & 0xff};
  }
};

/// The sums for one stripe's outputs. Each input's chunks come in their order, but one input may be
/// far ahead of another. So each block is summed only once, in the buffer that will keep it.
class Rebuilder {
 public:
  explicit Rebuilder(const RepairOrders::Rebuild& orders)
      : orders_(&orders), chunks_by_input_(orders.inputs.size()) {
    for (const RepairOrders::Delivery& output : orders.outputs) {
      sums_[output.block].reserve(orders.stripe.parity_bytes());
    }
    std::vector<BlockId> blocks;
    for (const auto& [block, sum] : sums_) blocks.push_back(block);
    factors_ = solve(orders.stripe, orders.inputs, blocks);
  }

  void add(std::size_t input, std::string_view chunk) {
    const std::size_t start = chunks_by_input_.at(input)++ * chunk_bytes;
    const std::size_t end = std::min(start + chunk_bytes, orders_->stripe.parity_bytes());
    std::vector<char*> targets;
    for (auto& [block, sum] : sums_) {
      if (sum.size() < end) sum.resize(end);
      targets.push_back(&sum[start]);
    }
    add_multiples(chunk, factors_[input], targets);
  }

  /// What is for this process does not travel. It goes to keep(arrival, bytes) once it is whole.
  void send_finished(Exchange& exchange, const auto& keep) {
    if (is_done()) return;
    const Rank self = exchange.job().rank();
    for (; chunks_sent_ < std::ranges::min(chunks_by_input_); ++chunks_sent_) {
      for (const auto& [block, holder, arrival] : orders_->outputs) {
        if (holder == self) continue;
        const Tag tag{Tag::Kind::output_chunk, arrival};
        exchange.send_sparse(
            {static_cast<Rank>(holder), tag.packed(), chunk_of(sums_.at(block), chunks_sent_)});
      }
    }
    if (!is_done()) return;
    for (const auto& [block, holder, arrival] : orders_->outputs) {
      if (holder == self) keep(arrival, std::move(sums_.at(block)));
    }
    sums_.clear();
  }

  bool is_done() const { return chunks_sent_ == orders_->stripe.chunks(); }

 private:
  const RepairOrders::Rebuild* orders_;
  std::vector<Factors> factors_;
  std::vector<std::size_t> chunks_by_input_;
  std::size_t chunks_sent_ = 0;
  std::map<BlockId, Bytes> sums_;
};

class Repair {
 public:
  Repair(Exchange& exchange, Store& store, const Manifest& manifest, const RepairOrders& orders)
      : exchange_(exchange), store_(store), manifest_(manifest), orders_(orders) {
    for (const RepairOrders::Rebuild& rebuild : orders.rebuilds)
      rebuilders_.emplace(rebuild.number, rebuild);
    for (const RepairOrders::Arrival& arrival : orders.arrivals)
      arriving_[arrival.number].arrival = &arrival;
  }

  void run() {
    exchange_.begin(Exchange::large_cell_bytes,
                    [this](Rank /*from*/, std::uint64_t tag, Bytes bytes) {
                      receive(Tag::from(tag), std::move(bytes));
                    });
    for (std::size_t chunk = 0; contribute(chunk); ++chunk) send_finished();
    std::vector<Message> messages;
    for (const auto& [block, holder, arrival] : orders_.deliveries) {
      const Tag tag{Tag::Kind::whole_block, arrival};
      messages.push_back({static_cast<Rank>(holder), tag.packed(), bytes_of(block)});
    }
    exchange_.send_sparse(messages);
    const auto is_done = [](const auto& numbered) { return numbered.second.is_done(); };
    while (!std::ranges::all_of(rebuilders_, is_done)) {
      exchange_.poll();
      send_finished();
    }
    exchange_.finish();
  }

 private:
  struct Arriving {
    const RepairOrders::Arrival* arrival = nullptr;
    Bytes bytes;
    bool is_whole = false;
  };

  std::string_view bytes_of(const BlockId& block) const {
    const HeldCommit& commit = store_.commits.at(manifest_.serial);
    return (block.is_parity() ? commit.parities.at(block).bytes : commit.shards.at(block.shard))
        .view();
  }

  /// Returns whether any input has that chunk.
  bool contribute(std::size_t chunk) {
    std::vector<Message> messages;
    for (const auto& [block, rebuilder, rebuild, input, chunks] : orders_.contributions) {
      if (chunk >= chunks) continue;
      const Tag tag{Tag::Kind::input_chunk, rebuild, input};
      messages.push_back(
          {static_cast<Rank>(rebuilder), tag.packed(), chunk_of(bytes_of(block), chunk)});
    }
    exchange_.send_sparse(messages);
    return !messages.empty();
  }

  void send_finished() {
    const auto keep = [this](std::uint64_t arrival, Bytes bytes) {
      enter_rebuilt(*arriving_.at(arrival).arrival, std::move(bytes));
    };
    for (auto& [number, rebuilder] : rebuilders_) rebuilder.send_finished(exchange_, keep);
  }

  void receive(const Tag& tag, Bytes bytes) {
    switch (tag.kind) {
      case Tag::Kind::whole_block:
        return enter(*arriving_.at(tag.number).arrival, std::move(bytes));
      case Tag::Kind::input_chunk:
        return rebuilders_.at(tag.number).add(tag.input, bytes);
      case Tag::Kind::output_chunk:
        return add_chunk(arriving_.at(tag.number), bytes);
    }
  }

  static const Stripe::Member& member_of(const RepairOrders::Arrival& arrival) {
    return *std::ranges::find(arrival.stripe.members, arrival.block.shard, &Stripe::Member::shard);
  }

  /// A block that is shorter than its stripe is rebuilt with zeros after it.
  static std::size_t size_of(const RepairOrders::Arrival& arrival) {
    return arrival.block.is_parity() ? arrival.stripe.parity_bytes() : member_of(arrival).bytes;
  }

  void add_chunk(Arriving& arriving, std::string_view chunk) {
    if (arriving.is_whole) return;
    const RepairOrders::Arrival& arrival = *arriving.arrival;
    const std::size_t size = size_of(arrival);
    arriving.bytes.reserve(size);
    arriving.bytes.append(chunk.substr(0, size - arriving.bytes.size()));
    if (arriving.bytes.size() < size) return;
    arriving.is_whole = true;
    enter_rebuilt(arrival, std::move(arriving.bytes));
  }

  void enter_rebuilt(const RepairOrders::Arrival& arrival, Bytes bytes) {
    if (bytes.size() > size_of(arrival)) bytes = bytes.substr(0, size_of(arrival));
    if (!arrival.block.is_parity() && checksum_of(bytes) != member_of(arrival).checksum) {
      throw Error("a part of a commit that was rebuilt from its parity is not what was saved");
    }
    enter(arrival, std::move(bytes));
  }

  void enter(const RepairOrders::Arrival& arrival, Bytes bytes) {
    HeldCommit& commit = store_.hold(manifest_);
    if (arrival.block.is_parity()) {
      commit.parities.emplace(arrival.block, Parity{arrival.stripe, FrozenBytes{std::move(bytes)}});
    } else {
      if (arrival.stripe.name != no_stripe)
        commit.stripe_of[arrival.block.shard] = arrival.stripe.name;
      commit.shards.emplace(arrival.block.shard, std::move(bytes));
    }
  }

  Exchange& exchange_;
  Store& store_;
  const Manifest& manifest_;
  const RepairOrders& orders_;
  /// Both are by number.
  std::map<std::uint64_t, Rebuilder> rebuilders_;
  std::map<std::uint64_t, Arriving> arriving_;
};

void drop(Store& store, const Manifest& manifest, const BlockId& block) {
  const auto held = store.commits.find(manifest.serial);
  if (held == store.commits.end()) return;
  block.is_parity() ? held->second.parities.erase(block) : held->second.shards.erase(block.shard);
}

}  // namespace

RepairOrders agree_on_repair(Exchange& exchange, const Censuses& censuses, std::uint64_t lineage,
                             const Manifest& manifest, const RepairTerms& terms) {
  if (manifest.pieces.empty()) return {};
  const Job& job = exchange.job();
  std::map<Rank, Bytes> by_rank;
  if (const auto own = censuses.find({lineage, manifest.serial}); own != censuses.end()) {
    const FailureDomains domains = choose_domains(sites_of(job), terms.copies);
    for (const auto& [rank, orders] : plan_repair(own->second, terms, domains, job.rank()))
      by_rank[rank] = drop_zero_bytes(detail::encode(orders));
  }
  std::vector<Message> messages;
  messages.reserve(by_rank.size());
  for (const auto& [rank, bytes] : by_rank) messages.push_back({rank, 0, bytes});

  RepairOrders own;
  exchange.begin(Exchange::small_cell_bytes,
                 [&](Rank /*from*/, std::uint64_t /*tag*/, const Bytes& bytes) {
                   own.append(detail::decode<RepairOrders>(restore_zero_bytes(bytes)));
                 });
  exchange.send(messages);
  exchange.finish();
  return own;
}

void repair(Exchange& exchange, Store& store, const Manifest& manifest,
            const RepairOrders& orders) {
  store.spares.clear();
  // With no shard to come along with, its manifest is all there is to it.
  if (manifest.pieces.empty()) return void(store.hold(manifest));
  try {
    Repair{exchange, store, manifest, orders}.run();
  } catch (const std::bad_alloc&) {
    // Nobody relies on them yet, and this process needs room to end in good order.
    drop_arrivals(store, manifest, orders);
    throw;
  }
}

void drop_arrivals(Store& store, const Manifest& manifest, const RepairOrders& orders) {
  for (const auto& arrival : orders.arrivals) drop(store, manifest, arrival.block);
}

void drop_surplus(Store& store, const Manifest& manifest, const RepairOrders& orders) {
  for (const BlockId& block : orders.surplus) drop(store, manifest, block);
}

}  // namespace relay::state
