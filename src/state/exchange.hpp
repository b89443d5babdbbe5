// Messages of any size between any processes, an epoch at a time, on a conveyor of small cells.
// The library's collectives run on the same conveyor in between.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "collectives/tree_exchange.hpp"
#include "os/clock.hpp"
#include "relay/updates/detail/encoding.hpp"
#include "state/merged_reports.hpp"
#include "state/spare_buffers.hpp"

namespace relay::state {

/// Thrown by all the calls of an Exchange. The job's failure() says why.
using collectives::EpochFailed;

struct Message {
  Rank target;
  std::uint64_t tag;
  std::string_view bytes;
  /// Its length before Exchange::send_sparse() left out its zeros, or 0.
  std::uint64_t unpacked_size = 0;
};

class Exchange {
 public:
  /// Gets only whole messages, and must not call the Exchange.
  using Receive = std::function<void(Rank from, std::uint64_t tag, detail::Bytes bytes)>;

  Exchange(const Job& job, const ConveyorOptions& options, SpareBuffers& spares);

  const Job& job() const { return conveyor_.job(); }
  /// Within a host, to send all takes less time than to find what need not be sent.
  bool spans_hosts() const { return spans_hosts_; }

  /// In rank 0: about how long consult() takes.
  Duration latency() const { return latency_; }

  /// A message is padded to whole cells, and each cell costs a push and a pull.
  static constexpr std::size_t small_cell_bytes = 128;
  static constexpr std::size_t large_cell_bytes = 512;

  /// The largest message of at most that size whose large cells are all full.
  static constexpr std::size_t size_without_padding(std::size_t most_bytes) {
    return (most_bytes + sizeof(Header)) / large_cell_bytes * large_cell_bytes - sizeof(Header);
  }

  void begin(std::size_t cell_bytes, Receive receive);
  /// For an epoch that stays open beside other work. Until finish(), its idle links are not probed,
  /// so a message may be a minute late if one breaks.
  void begin_in_background(std::size_t cell_bytes, Receive receive);
  /// Returns once the conveyor has taken them all. It receives meanwhile.
  void send(std::span<const Message> messages);
  void send(const Message& message) { send(std::span{&message, 1}); }
  /// The same, but between hosts it leaves out the words that are zero, where there are many.
  void send_sparse(std::span<const Message> messages);
  void send_sparse(const Message& message) { send_sparse(std::span{&message, 1}); }
  /// Receives what has come, for a process whose next messages depend on that.
  void poll() { advance_and_pull(/*no_more_pushes=*/false); }
  void finish();

  // Each of these is a whole epoch.
  /// Returns everyone's bytes in rank 0, and nothing elsewhere.
  std::vector<detail::Bytes> gather(std::string_view bytes);
  /// Returns what rank 0 makes of everyone's reports. That is before the epoch is done for anyone.
  detail::Bytes consult(MergedReports own,
                        const std::function<detail::Bytes(const MergedReports&)>& answer);
  /// Returns rank 0's bytes.
  detail::Bytes broadcast(std::string_view bytes);
  void barrier();
  /// Each word of 64 bits becomes its sum over the job.
  void add_up_words(std::span<std::byte> words);
  /// Rank 0 gives the bytes for every rank, and the others none.
  detail::Bytes scatter(std::span<const detail::Bytes> by_rank);
  /// For a few small records from each process to each. They travel with no header or padding, and
  /// receive() gets them one by one.
  void all_to_all(std::span<const detail::Bytes> by_rank, std::size_t record_bytes,
                  const std::function<void(std::string_view record)>& receive);

 private:
  /// A message's first cell starts with this, and its last is padded. It fills a line of the
  /// cache, so that the other cells arrive in whole lines.
  struct Header {
    std::uint64_t tag = 0;
    std::uint64_t size = 0;
    std::uint64_t unpacked_size = 0;
    std::array<std::uint64_t, 5> padding{};
  };

  /// The messages for one target, which must go one after the other.
  struct Outgoing {
    std::span<const Message> messages;
    std::size_t cells_sent = 0;  ///< Of the first.
  };

  struct Incoming {
    Header header;
    detail::Bytes bytes;
    std::size_t filled = 0;
  };

  collectives::Bytes run(detail::CollectiveKind kind, std::string_view own);
  bool push_cell(Outgoing& outgoing);
  bool advance_and_pull(bool no_more_pushes);
  bool advance_and_pull(bool no_more_pushes, const auto& take);
  void take_cell(Rank from, std::string_view cell);

  collectives::TreeExchange collectives_;
  ByteConveyor& conveyor_;
  SpareBuffers& spares_;
  Receive receive_;
  std::vector<Incoming> by_sender_;
  bool spans_hosts_ = false;
  bool is_in_background_ = false;
  Duration latency_{};
  Duration last_consulting_ = Duration::max();
};

}  // namespace relay::state
