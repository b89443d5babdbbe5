// Frames arrive over TcpLinks at one process's real porters and endgame, most of them with good
// checksums over arbitrary records, tags and waves, plain or packed. Whatever is pulled came in a
// sound frame of this epoch, and comes out once.
#include <algorithm>
#include <array>
#include <cstring>
#include <set>

#include "conveyor/engine.hpp"
#include "conveyor/plan.hpp"
#include "link/ring_link.hpp"
#include "link/tcp_link.hpp"
#include "peers.hpp"

namespace relay::fuzz {
namespace {

enum Action {
  whole_records,
  any_length,
  packed_records,
  said_to_be_packed,
  next_epoch,
  other_size,
  damaged,
  loose_bytes,
  action_count
};

constexpr std::array<std::size_t, 4> item_sizes{16, 1, 8, 27};
constexpr BufferSizes buffers{
    .ring_bytes = 512, .block_bytes = 128, .frame_bytes = 256, .socket_bytes = 8192};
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

class Receiver {
 public:
  Receiver(int hops, Rank self, std::size_t item_bytes) : item_bytes_(item_bytes) {
    const Shape shape = Shape::even(job_size, 4);
    const Routes routes = Plan{shape, item_bytes, {.hops = hops}}.routes_of(self);
    const auto make_link = [&](LinkId id) -> std::unique_ptr<Link> {
      if (id.peer == self) return std::make_unique<RingLink>(buffers);
      if (id.hop == LinkId::tree) {
        return connect({1, sizeof(WaveMessage), sizeof(WaveMessage)}, false);
      }
      return connect({1, item_bytes, item_bytes + routes.hops[id.hop].tag_bytes}, true);
    };
    engine_.emplace(ledger_, ledger_.add_conveyor(), self, routes, tree_position(shape, self),
                    make_link);
    engine_->attach(push_, pull_);
    engine_->begin(item_bytes, Ending::when_closed);
  }

  void take(Step& step) {
    const int action = step.choose(action_count);
    Sender& sender = senders_[step.action % senders_.size()];
    const Cargo& cargo = sender.cargo;
    wire::Bytes& payload = step.bytes;
    if (action == whole_records || action == packed_records) {
      payload.resize(payload.size() - payload.size() % cargo.record_bytes);
    }
    sender.is_sound &= action <= said_to_be_packed || (action == loose_bytes && payload.empty());
    bool is_packed = action == said_to_be_packed;
    if (sender.is_sound && sender.carries_items) {
      expect(is_packed ? records_in(payload, cargo.record_bytes) : payload, cargo.record_bytes);
    }
    if (action == packed_records) is_packed = try_to_pack(payload, cargo.record_bytes);

    wire::Bytes bytes = payload;
    if (action != loose_bytes) {
      bytes = sealed(sender.sequence, payload, cargo.epoch + (action == next_epoch ? 1 : 0),
                     cargo.item_bytes + (action == other_size ? 1 : 0), is_packed);
    }
    if (action == damaged) damage(bytes);
    send_raw(sender.socket, bytes);
    run();
  }

 private:
  std::unique_ptr<Link> connect(const Cargo& cargo, bool carries_items) {
    auto [near, far] = socket_pair();
    const FrameSequence sequence{random_number()};
    senders_.push_back({std::move(near), sequence, cargo, carries_items});
    return std::make_unique<TcpLink>(Channel::Remains{std::move(far), {.receiving = sequence}},
                                     poller_, buffers, /*may_pack=*/true);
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
  Ledger ledger_;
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

}  // namespace

std::vector<Script> seeds() {
  std::vector<Script> scripts;
  for (std::uint8_t setting = 0; setting < 3 * job_size; ++setting) {
    for (int link = 0; link < 10; ++link) {
      const Step items = step_of(link * action_count, std::string(100, 'x'));
      scripts.push_back({{setting}, items, items});
      scripts.push_back({{setting}, packable(link), packed(link, 16), packed(link, 17)});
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
