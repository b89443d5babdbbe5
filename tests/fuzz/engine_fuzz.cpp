// Frames arrive at one process's real gateways, porters and endgame, most of them with good
// checksums over arbitrary records, tags, waves and news of credit, plain, packed or narrow, in one
// block or several. Whatever is pulled came in a sound frame of this epoch, and comes out once.
#include <algorithm>
#include <array>
#include <cstring>
#include <set>

#include "../unit/frames.hpp"
#include "../unit/shared_links.hpp"
#include "bootstrap/shared_ledger.hpp"
#include "conveyor/engine.hpp"
#include "link/tcp_stream.hpp"
#include "peers.hpp"
#include "plan/plan.hpp"

namespace relay::fuzz {
namespace {

enum Action {
  whole_records,
  any_length,
  packed_records,
  said_to_be_packed,
  narrow_records,
  narrow_and_packed,
  several_blocks,
  news,
  next_epoch,
  other_size,
  damaged,
  loose_bytes,
  any_header,
  action_count
};

bool is_narrow(int action) {
  return action == narrow_records || action == narrow_and_packed;
}

constexpr std::array<std::size_t, 4> item_sizes{16, 1, 8, 27};
constexpr BufferSizes buffers{.ring_bytes = 512, .block_bytes = 128, .frame_bytes = 256};
constexpr int job_size = 8;

struct Sender {
  os::Socket socket;
  FrameSequence sequence;
  Cargo cargo;
  bool carries_items = false;
  bool is_sound = true;
};

/// Packs the records if their sender would, and returns whether.
bool try_to_pack(wire::Bytes& records, std::size_t record_bytes) {
  wire::Bytes buffer(packing_headroom_bytes + records.size() + packing_slack_bytes);
  std::ranges::copy(records, buffer.begin() + packing_headroom_bytes);
  const auto bytes =
      pack(std::span{buffer}.first(packing_headroom_bytes + records.size()), record_bytes);
  if (bytes) records.assign(buffer.data(), buffer.data() + *bytes);
  return bytes.has_value();
}

/// A second reading of the packed form, a byte at a time. A malformed payload has no records.
wire::Bytes records_in(std::span<const std::byte> payload, std::size_t record_bytes) {
  std::uint32_t count = 0;
  const std::size_t first_constant = sizeof count + (record_bytes + 7) / 8;
  if (payload.size() < first_constant) return {};
  std::memcpy(&count, payload.data(), sizeof count);
  if (count > buffers.frame_bytes / record_bytes) return {};

  const auto varies = [&](std::size_t column) {
    return (std::to_integer<int>(payload[sizeof count + column / 8]) >> column % 8 & 1) != 0;
  };
  std::size_t next_varying = first_constant;
  for (std::size_t column = 0; column < record_bytes; ++column) {
    if (!varies(column)) ++next_varying;
  }
  wire::Bytes records;
  for (std::size_t record = 0; record < count; ++record) {
    std::size_t next_constant = first_constant;
    for (std::size_t column = 0; column < record_bytes; ++column) {
      const std::size_t place = varies(column) ? next_varying++ : next_constant++;
      if (place >= payload.size()) return {};
      records.push_back(payload[place]);
    }
  }
  return next_varying == payload.size() ? records : wire::Bytes{};
}

/// A second reading of a narrow block, whose last word is its constant. It yields wide records.
wire::Bytes widened(std::span<const std::byte> payload, const Cargo& cargo, bool is_packed) {
  constexpr std::size_t word = detail::word_bytes;
  if (cargo.item_bytes != 2 * word || payload.size() < word) return {};
  const std::size_t narrow_bytes = cargo.record_bytes - word;
  const auto rest = payload.first(payload.size() - word);
  const wire::Bytes narrow =
      is_packed ? records_in(rest, narrow_bytes) : wire::Bytes(rest.begin(), rest.end());
  if (narrow.size() % narrow_bytes != 0) return {};

  wire::Bytes wide;
  const auto append = [&](const std::byte* bytes) { wide.insert(wide.end(), bytes, bytes + word); };
  for (std::size_t place = 0; place < narrow.size(); place += narrow_bytes) {
    if (detail::read_word(&narrow[place]) != detail::escape_word) {
      append(&narrow[place]);
      append(&payload[rest.size()]);
    } else if (place + 2 * narrow_bytes < narrow.size()) {
      append(&narrow[place += narrow_bytes]);
      append(&narrow[place += narrow_bytes]);
    } else {
      break;
    }
    wide.resize(wide.size() + cargo.record_bytes - cargo.item_bytes);
  }
  return wide;
}

/// As much of a header as there are bytes for.
FrameHeader header_from(std::span<const std::byte> bytes) {
  wire::Bytes whole(bytes.begin(), bytes.end());
  whole.resize(frame_header_bytes);
  return test::header_of(whole);
}

std::size_t block_count(const FrameHeader& header) {
  return header.blocks % (FrameHeader::max_blocks + 1);
}

std::vector<wire::Bytes> cut_into_blocks(std::span<const std::byte> bytes,
                                         std::size_t block_bytes) {
  std::vector<wire::Bytes> blocks;
  while (!bytes.empty() && blocks.size() < FrameHeader::max_blocks) {
    const auto block = bytes.first(std::min(block_bytes, bytes.size()));
    blocks.emplace_back(block.begin(), block.end());
    bytes = bytes.subspan(block.size());
  }
  return blocks;
}

class Receiver {
 public:
  Receiver(int hops, Rank self, std::size_t item_bytes) : item_bytes_(item_bytes) {
    const Shape shape = Shape::even(job_size, 4);
    const Routes routes = Plan{shape, item_bytes, {.hops = hops}}.routes_of(self);
    const auto make_links = [&](int hop, std::span<const Rank> peers) {
      const bool is_tree = hop == LinkId::tree;
      const Cargo cargo = is_tree ? Cargo{1, sizeof(WaveMessage), sizeof(WaveMessage)}
                                  : Cargo{1, item_bytes, item_bytes + routes.hops[hop].tag_bytes};
      const auto others = static_cast<int>(peers.size() - std::ranges::count(peers, self));
      LinkSet set{.gateway = others > 0 ? make_gateway(others, is_tree) : nullptr};
      for (const Rank peer : peers) {
        set.links.push_back(peer == self ? test::make_loop({self, test::make_pool({self}, buffers)},
                                                           {.block_bytes = buffers.block_bytes})
                                         : connect(*set.gateway, cargo, !is_tree));
      }
      return set;
    };
    engine_.emplace(ledger_, ledger_.add_conveyor(), self, routes, tree_position(shape, self),
                    make_links);
    engine_->attach(push_, pull_);
    engine_->begin(item_bytes, Ending::when_closed);
  }

  void take(Step& step) {
    const int action = step.choose(action_count);
    Sender& sender = senders_[step.action % senders_.size()];
    const Cargo& cargo = sender.cargo;
    wire::Bytes& payload = step.bytes;
    if (action == whole_records || action == packed_records || action == several_blocks) {
      payload.resize(payload.size() - payload.size() % cargo.record_bytes);
    }
    const bool is_harmless = (action == loose_bytes && payload.empty()) ||
                             (action == any_header && block_count(header_from(payload)) == 0);
    sender.is_sound &= action <= news || is_harmless;
    if (sender.is_sound && sender.carries_items && action < news) {
      const bool is_packed = action == said_to_be_packed;
      expect(is_narrow(action) ? widened(payload, cargo, action == narrow_and_packed)
             : is_packed       ? records_in(payload, cargo.record_bytes)
                               : payload,
             cargo.record_bytes);
    }

    wire::Bytes bytes = action == loose_bytes ? payload : frame_of(sender, action, payload);
    if (action == damaged) damage(bytes, frame_header_bytes);
    send_raw(sender.socket, bytes);
    run();
  }

 private:
  static std::unique_ptr<Gateway> make_gateway(int links, bool is_tree) {
    const GatewaySizes for_items{.links = links,
                                 .block_bytes = buffers.frame_bytes,
                                 .first_credit = 3,
                                 .pool = links + 2,
                                 .burst = 2,
                                 .standing = 3,
                                 .floating = 8};
    return std::make_unique<Gateway>(Gateway::Settings{
        .sizes = is_tree ? GatewaySizes::for_notes(links, buffers.frame_bytes) : for_items,
        .may_pack = !is_tree,
        .patience = 20ms,
        .counts_acknowledgements = !is_tree});
  }

  std::unique_ptr<Link> connect(Gateway& gateway, const Cargo& cargo, bool carries_items) {
    auto [near, far] = socket_pair();
    const FrameSequence sequence{random_number()};
    senders_.push_back({std::move(near), sequence, cargo, carries_items});
    return gateway.add_link(std::make_unique<TcpStream>(std::move(far), poller_),
                            {.receiving = sequence});
  }

  static wire::Bytes frame_of(Sender& sender, int action, wire::Bytes payload) {
    const Cargo& cargo = sender.cargo;
    if (action == news) return test::sealed(sender.sequence, header_from(payload));
    if (action == any_header) {
      FrameHeader header = header_from(payload);
      std::vector<wire::Bytes> blocks(block_count(header));
      for (std::size_t index = 0; index < blocks.size(); ++index) {
        blocks[index].resize(header.block_bytes[index] % (2 * buffers.frame_bytes));
      }
      // Its blocks are of no epoch that is near, so none may be delivered.
      header.epoch |= 4;
      return test::sealed(sender.sequence, header, blocks);
    }
    const bool is_packed = action == said_to_be_packed || action == narrow_and_packed ||
                           (action == packed_records && try_to_pack(payload, cargo.record_bytes));
    const FrameHeader header{
        .epoch = static_cast<std::uint16_t>(cargo.epoch + (action == next_epoch ? 1 : 0)),
        .item_bytes = static_cast<std::uint32_t>(cargo.item_bytes + (action == other_size ? 1 : 0)),
        .narrow = is_narrow(action),
        .packed = is_packed};
    if (action != several_blocks) return test::sealed(sender.sequence, header, {payload});
    return test::sealed(sender.sequence, header, cut_into_blocks(payload, 2 * cargo.record_bytes));
  }

  void expect(std::span<const std::byte> records, std::size_t record_bytes) {
    for (; records.size() >= record_bytes; records = records.subspan(record_bytes)) {
      sound_items_.emplace(records.begin(), records.begin() + item_bytes_);
    }
  }

  void run() {
    for (int round = 0; round < rounds_to_rest; ++round, now_ += 10ms) {
      poller_.wait(0s);
      if (engine_->advance(/*no_more_pushes=*/true, now_) != Status::working) return;
      while (engine_->next_arrivals()) {
        for (; pull_.next != pull_.end; pull_.next += pull_.record_bytes) check(pull_.next);
      }
    }
  }

  void check(const std::byte* record) {
    const Rank from = pull_.senders[detail::read_tag(record, item_bytes_, pull_.tag_mask)];
    require(from >= 0 && from < job_size, "an item's sender is a rank of the job");
    const auto item = sound_items_.find({record, record + item_bytes_});
    require(item != sound_items_.end(), "only items of sound frames are delivered, once each");
    sound_items_.erase(item);
  }

  std::size_t item_bytes_;
  os::Poller poller_;
  SharedLedger ledger_memory_;
  Ledger ledger_{ledger_memory_};
  std::vector<Sender> senders_;
  detail::PushState push_;
  detail::PullState pull_;
  std::optional<Engine> engine_;
  std::multiset<wire::Bytes> sound_items_;
  Time now_{1h};
};

Step wave(int link, WaveMessage::Kind kind) {
  const WaveMessage message{.epoch = 1, .item_bytes = item_sizes.front(), .kind = kind};
  const auto bytes = std::as_bytes(std::span{&message, 1});
  return {static_cast<std::uint8_t>(link * action_count), {bytes.begin(), bytes.end()}};
}

Step news_of(int link, const FrameHeader& header) {
  const auto bytes = std::as_bytes(std::span{&header, 1});
  return {static_cast<std::uint8_t>(link * action_count + news), {bytes.begin(), bytes.end()}};
}

Step packable(int link) {
  Step step{static_cast<std::uint8_t>(link * action_count + packed_records), wire::Bytes(250)};
  step.bytes[100] = std::byte{1};
  return step;
}

Step packed(int link, std::size_t record_bytes) {
  Step step{static_cast<std::uint8_t>(link * action_count + said_to_be_packed),
            wire::Bytes(10 * record_bytes)};
  step.bytes.front() = std::byte{1};
  require(try_to_pack(step.bytes, record_bytes), "records that are nearly all zero get packed");
  return step;
}

/// Ten records, of which one begins an escape, and a constant.
Step narrow(int link, Action action, std::size_t record_bytes, std::size_t escape_at) {
  Step step{static_cast<std::uint8_t>(link * action_count + action),
            wire::Bytes(10 * record_bytes)};
  std::memcpy(&step.bytes[escape_at * record_bytes], &detail::escape_word, detail::word_bytes);
  if (action == narrow_and_packed) try_to_pack(step.bytes, record_bytes);
  step.bytes.resize(step.bytes.size() + detail::word_bytes, std::byte{1});
  return step;
}

}  // namespace

std::vector<Script> seeds() {
  std::vector<Script> scripts;
  for (std::uint8_t setting = 0; setting < 3 * job_size; ++setting) {
    for (int link = 0; link < 10; ++link) {
      const Step items = step_of(link * action_count, std::string(100, 'x'));
      scripts.push_back({{setting}, items, items});
      scripts.push_back({{setting}, packable(link), packed(link, 16), packed(link, 17)});
      for (const std::size_t bytes : {8, 9}) {
        scripts.push_back({{setting},
                           narrow(link, narrow_records, bytes, 7),
                           narrow(link, narrow_and_packed, bytes, 2),
                           narrow(link, narrow_records, bytes, 8)});
      }
      const Step burst = step_of(link * action_count + several_blocks, std::string(250, 'x'));
      scripts.push_back(
          {{setting}, news_of(link, {.news = {.credit = 9, .backlog = 20}}), burst, burst});
      using enum WaveMessage::Kind;
      scripts.push_back({{setting}, wave(link, count_and_vote), wave(link, done)});
    }
  }
  return scripts;
}

void play(Script script) {
  Step& setting = script.front();
  const int hops = 1 + setting.choose(3);
  const Rank self = setting.choose(job_size);
  Receiver receiver{hops, self, item_sizes[setting.choose(item_sizes.size())]};
  for (Step& step : std::span{script}.subspan(1)) receiver.take(step);
}

}  // namespace relay::fuzz
