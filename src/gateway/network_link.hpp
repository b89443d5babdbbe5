// A link to a process on another node: blocks travel in frames, and only against credit.
//
// The receiver has a free block for each credit, so it can always empty the stream. Credit and
// requests therefore share the stream with the items, and never wait behind unread ones.
//
// This class queues one link's blocks, and joins its codec, its account of credit and its
// transport. Its gateway decides who gets what.
#pragma once

#include <memory>

#include "gateway/block_codec.hpp"
#include "gateway/credit_account.hpp"
#include "gateway/lane_intake.hpp"
#include "gateway/reconnector.hpp"
#include "gateway/transport.hpp"

namespace relay {

class Gateway;

class NetworkLink final : public LaneExit {
 public:
  NetworkLink(Gateway& gateway, std::unique_ptr<Stream> stream, const FrameSequences& sequences,
              std::unique_ptr<StreamSource> source);

  void begin(const Cargo& cargo) override;
  std::span<std::byte> reserve() override;
  Holding send(std::size_t bytes, SendReason reason) override;
  Holding adopt(Block& block, bool is_full) override;
  bool drain() override;
  bool is_pressing() override;
  std::span<const std::byte> peek() override;
  bool has_more() const override { return peer_has_more_; }
  void release(std::size_t bytes) override;
  void report_if_dead(Time now) override { reconnector_.report_if_dead(now); }
  void part_with_connection() override { reconnector_.part_with_connection(); }
  Transit transit() override;

 private:
  friend class Gateway;
  friend class Granter;
  friend class Scheduler;

  // Sending.

  /// Blocks of the pool that this link has.
  int blocks_taken() const { return chain_.size() + (tail_ ? 1 : 0) + transport_.blocks_held(); }
  /// Full blocks that wait for more to join them.
  int blocks_held_back() const { return chain_.size() - due_blocks_; }
  void stop_holding_back();
  /// Blocks that should leave as soon as they can.
  int backlog() const { return transport_.unsent().size() + due_blocks_ + (is_tail_due_ ? 1 : 0); }
  bool can_send() const { return transport_.can_send() && fault_ == LinkFault::none; }
  /// How many of those could leave now, as far as this link goes.
  int blocks_ready() const { return can_send() ? std::min(backlog(), account_.credit()) : 0; }
  /// Those that will be free again as soon as the peer has had its turns.
  int blocks_on_their_way() const {
    return due_blocks_ + (awaits_receipt_ ? transport_.blocks_held() : 0);
  }
  /// When the receipt that it owes needs a frame of its own.
  Time receipt_due() const;
  /// Whether the peer needs to hear something even if no block can carry it.
  bool has_news() const;
  /// Sends frames with that many blocks, or one with none.
  void transmit(int blocks);
  void append_frame(int blocks, bool is_last);
  /// It is encoded.
  Block& next_due_block(bool is_last);
  bool should_ask_for_acknowledgement();
  /// Without the spare ones.
  std::size_t records_left_in_tail() const;
  Block& close_tail();
  /// Copies its records to the tail, if they suit it and there is room.
  bool append_to_tail(const Block& block);
  /// Turns its records into what travels, and takes the checksum of that.
  Block& encode(Block& block);
  void continue_writing();
  void free_confirmed_blocks();
  /// Whether some blocks may be in the kernel of which no receipt will tell.
  bool needs_a_look() const {
    return unacknowledged_.blocks > (is_lending_ ? transport_.unconfirmed_blocks() : 0);
  }
  /// Brings unacknowledged_ up to date.
  void look_at_acknowledgements();
  void note_unacknowledged(int blocks, int in_flight);
  /// What it has in the queue of this host's interface, unless that has been there for so long.
  std::size_t look_at_queue(Duration patience);
  void look_for_losses();
  void look_at_packet_size();
  void note_loss();

  // Receiving.

  int blocks_asked_for() const { return account_.blocks_asked_for(); }
  bool is_asked() const { return blocks_asked_for() > 0; }
  /// Returns whether it read a whole frame.
  bool read_frame();
  void accept_header(const FrameHeader& header);
  void accept_frame(const FrameHeader& header);
  void open_next_block();
  /// Tells the gateway and the statistics of the bytes that the transport has moved, and of a
  /// breakage.
  void count_bytes();

  // Connections.

  /// Whether it has a new connection, and the two ends have yet to catch up on it.
  bool is_resuming() const;
  void examine(Duration patience, Time now);
  void reconnect(Time now);
  void resume();
  /// Why nothing more will come, or none.
  LinkFault ending() const;
  void note_fault(LinkFault fault);

  Gateway& gateway_;
  Cargo cargo_;
  CreditAccount account_;
  /// As of the last look.
  std::size_t packet_bytes_ = GatewaySizes::usual_packet_bytes;

  // Outgoing blocks go from the tail to the chain, and then to the transport.
  Block* tail_ = nullptr;
  bool is_tail_due_ = false;
  BlockChain chain_;
  /// At the chain's front.
  int due_blocks_ = 0;
  /// When its backlog began, or last shrank.
  Time due_since_{};
  // Of the last burst.
  bool is_lending_ = false;
  bool awaits_receipt_ = false;
  /// In the middle of one that comes from lanes.
  bool is_next_block_fetched_ = false;
  BlockEncoder encoder_;
  bool has_more_ = false;
  /// The peer may have missed the last frame's news.
  bool must_repeat_news_ = false;

  // Of the connection.
  Claim unacknowledged_;
  /// It has written blocks, and has not seen them leave the interface's queue.
  bool may_be_queued_ = false;
  /// When the clock was first read after that.
  Time queued_since_ = never;
  int looks_for_losses_left_ = 0;
  /// As the last look had it, and as far as is certain.
  std::uint64_t lost_blocks_seen_ = 0;
  std::uint64_t lost_blocks_ = 0;
  bool is_lossy_ = false;
  // The running totals of LinkNews::lost_blocks.
  std::uint8_t own_losses_ = 0;
  std::uint8_t peers_losses_ = 0;

  /// When the first block came that no frame has confirmed, and the first that wanted a receipt.
  Time unconfirmed_since_ = never;
  Time receipt_wanted_since_ = never;
  bool peer_has_more_ = false;
  /// Its stream is more than a trickle, and so gets a share of the credit.
  bool is_peer_busy_ = false;
  /// That has changed since is_pressing() was last asked.
  bool has_news_of_stream_ = false;
  bool has_peer_let_go_ = false;
  /// An examination has found it needed in this epoch.
  bool is_epoch_long_ = false;
  // As of the last count_bytes().
  bool was_broken_ = false;
  std::uint64_t counted_bytes_ = 0;

  BlockChain arrived_;
  /// What is left of the first of those.
  std::span<const std::byte> records_;

  Transport transport_;
  Reconnector reconnector_;
  BlockDecoder decoder_;
};

}  // namespace relay
