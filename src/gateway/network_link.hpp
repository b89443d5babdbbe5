// A link to a process on another node: blocks travel in frames, and only against credit.
//
// The receiver has a free block for each credit, so it can always empty the stream. Credit and
// requests therefore share the stream with the items, and never wait behind unread ones.
//
// This class keeps one link's books and speaks the frames. Its gateway decides who gets what.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "gateway/block_pool.hpp"
#include "gateway/lane_intake.hpp"
#include "gateway/quota.hpp"
#include "link/stream.hpp"

namespace relay {

class Gateway;

class NetworkLink final : public LaneExit {
 public:
  NetworkLink(Gateway& gateway, std::unique_ptr<Stream> stream, const FrameSequences& sequences);

  void begin(const Cargo& cargo) override { cargo_ = cargo; }
  std::span<std::byte> reserve() override;
  Holding send(std::size_t bytes, SendReason reason) override;
  Holding adopt(Block& block, bool is_full) override;
  bool drain() override;
  bool is_pressing() override;
  std::span<const std::byte> peek() override;
  bool has_more() const override { return peer_has_more_; }
  void release(std::size_t bytes) override;
  void examine(Duration patience) override;
  Transit transit() override;

 private:
  friend class Gateway;

  // Sending.

  /// Blocks of the pool that this link has.
  int blocks_taken() const {
    return chain_.size() + (tail_ ? 1 : 0) + leaving_.size() + lent_.size();
  }
  /// Full blocks that wait for more to join them.
  int blocks_held_back() const { return chain_.size() - due_blocks_; }
  void stop_holding_back();
  /// Blocks that should leave as soon as they can.
  int backlog() const { return due_blocks_ + (is_tail_due_ ? 1 : 0); }
  /// How many of those could leave now, as far as this link goes.
  int blocks_ready() const { return is_writing() ? 0 : std::min(backlog(), credit_); }
  /// Spends the credit that the peer has offered on what is being held back, if that is worth it.
  void take_up_offer();
  /// Offered credit that is due back.
  int credit_to_return() const;
  /// When the receipts that it owes need a frame of their own.
  Time receipts_due() const;
  /// Whether the peer needs to hear something even if no block can carry it.
  bool has_news() const;
  /// Sends frames with that many blocks, or one with none.
  void transmit(int blocks);
  void append_frame(int blocks, bool is_last);
  Block& next_due_block();
  /// Without the spare ones.
  std::size_t records_left_in_tail() const;
  Block& close_tail();
  /// Copies its records to the tail, if they suit it and there is room.
  bool append_to_tail(const Block& block);
  /// Turns its records into what travels, and takes the checksum of that.
  Block& encode(Block& block);
  bool should_try_packing() const;
  bool is_writing() const { return !unwritten_.empty(); }
  void continue_writing();
  void note_written(std::size_t bytes);
  /// Returns false if there were not so many.
  bool end_loans(int loans);
  /// Whether some blocks may be in the kernel of which no receipt will tell.
  bool needs_a_look() const { return unacknowledged_.blocks > lent_.size(); }
  /// Brings unacknowledged_ up to date.
  void look_at_acknowledgements();
  void note_unacknowledged(int blocks, int in_flight);
  void look_for_losses();
  void look_at_packet_size();
  /// In either direction.
  void note_lost(int blocks);

  // Receiving.

  /// How many blocks the peer is waiting to be granted.
  int blocks_asked_for() const { return peers_backlog_ - peers_credit_; }
  bool is_asked() const { return blocks_asked_for() > 0; }
  /// Standing credit that the peer has used, and could have again.
  int standing_owed() const;
  void grant(int blocks);
  /// If this end is about to ask for a burst: how long a one the peer is likely to have for it.
  int blocks_worth_offering() const;
  /// Returns whether it read a whole frame.
  bool read_frame();
  bool accept_header();
  void accept_frame();
  bool read_parts();
  void open_next_block();
  /// Returns nothing if it is malformed.
  std::span<const std::byte> restore_sorted(const Block& block, const Cargo& cargo);
  void note_fault(LinkFault fault);

  Gateway& gateway_;
  std::unique_ptr<Stream> stream_;
  FrameSequences sequences_;
  Cargo cargo_;
  /// As of the last look.
  std::size_t packet_bytes_ = GatewaySizes::usual_packet_bytes;

  // Outgoing blocks go from the tail to the chain, and then leave.
  Block* tail_ = nullptr;
  bool is_tail_due_ = false;
  BlockChain chain_;
  /// At the chain's front.
  int due_blocks_ = 0;
  /// When its backlog began, or last shrank.
  Time due_since_{};
  BlockChain leaving_;
  /// Those are being lent to the stream. They will then wait for the peer's receipt.
  bool is_lending_ = false;
  BlockChain lent_;
  std::uint64_t sent_blocks_ = 0;
  std::vector<std::span<std::byte>> parts_to_write_;
  std::span<std::span<std::byte>> unwritten_;
  FrameHeader lone_header_;
  /// In a row.
  std::uint64_t unpacked_blocks_ = 0;

  int credit_ = 0;
  /// Of that, until it has been used or returned.
  int offered_credit_ = 0;
  Claim unacknowledged_;
  int looks_for_losses_left_ = 0;
  /// Since the stream began: as the last look had it, and as far as is certain.
  std::uint64_t lost_blocks_seen_ = 0;
  std::uint64_t lost_blocks_ = 0;
  bool is_lossy_ = false;
  bool has_more_ = false;
  // As the last frame had it, or for the next.
  bool told_has_more_ = false;
  int told_backlog_ = 0;
  int untold_credit_ = 0;
  int untold_receipts_ = 0;
  Time receipts_owed_since_{};
  std::uint8_t untold_losses_ = 0;
  bool is_grant_urgent_ = false;
  bool is_grant_an_offer_ = false;

  /// The peer's credit, and the blocks that have arrived and are not yet released.
  Claim granted_;
  int peers_credit_ = 0;
  int peers_backlog_ = 0;
  bool peer_has_more_ = false;
  /// That has changed since is_pressing() was last asked.
  bool has_news_of_stream_ = false;

  // A frame's blocks are read together with the header that follows.
  FrameHeader header_;
  FrameHeader next_header_;
  BlockChain arriving_;
  std::array<std::span<std::byte>, FrameHeader::max_blocks + 1> parts_to_read_;
  std::span<std::span<std::byte>> unread_;

  std::uint64_t read_bytes_ = 0;
  BlockChain arrived_;
  /// What is left of the first of those.
  std::span<const std::byte> records_;
  std::optional<Unpacker> unpacker_;
};

}  // namespace relay
