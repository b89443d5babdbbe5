// Carries one link's blocks in frames, each once and in order, over one connection after another.
// It knows nothing of credit: the news in a header is its owner's.
//
// Every header confirms the blocks that have come whole and checked, and a block is kept until it
// is confirmed. A kernel's acknowledgement frees nothing.
//
// On a new connection each end stops reading the old one, drops what it has of a frame, and sends a
// *greeting* with its total. It sends nothing else until it has the peer's. What that leaves
// unconfirmed never arrived, and never will, so it is handed back to be sent again. Frames are
// checked under the keys of their connection, so nothing of an older one is believed.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "gateway/block_pool.hpp"
#include "link/stream.hpp"

namespace relay {

class Transport {
 public:
  enum class Event : std::uint8_t {
    none,
    /// See header(). If it has blocks, they go into the inbox, which must have room.
    header,
    /// That frame is whole. See arrivals().
    frame,
    /// The peer has greeted. See unsent(). It waits for a frame, even one without blocks.
    resumed,
    /// The checksums are good, but no sound peer would have sent it.
    nonsense,
  };

  Transport(std::unique_ptr<Stream> stream, const FrameSequences& sequences, BlockPool& inbox,
            std::size_t block_bytes);
  Transport(const Transport&) = delete;
  Transport& operator=(const Transport&) = delete;

  // Connections.

  Stream& stream() const { return *stream_; }
  /// Why the connection is of no more use, or none.
  LinkFault breakage() const { return breakage_ != LinkFault::none ? breakage_ : stream_->fault(); }
  bool is_damaged() const { return breakage_ == LinkFault::damaged; }
  /// Closes a broken connection, so that the peer learns of it.
  void hang_up();
  /// Goes on as if the connection had broken and been closed.
  std::unique_ptr<Stream> take_stream();
  void switch_to(std::unique_ptr<Stream> stream, const FrameSequences& sequences);
  /// Whether the peer has been heard to go on since the last switch.
  bool has_peer_resumed() const { return has_peer_resumed_; }

  // Sending. Call add_frame() for each frame of a burst, and then send().

  std::uint64_t checksum_of(const Block& block) const {
    return sequences_.sending.checksum_of_block(block.payload);
  }
  bool can_send() const { return !is_writing() && stage_ == Stage::open; }
  bool is_writing() const { return !unwritten_.empty(); }
  /// The blocks are encoded, and have their checksums. A frame with none must be the only one.
  void add_frame(FrameHeader header, std::span<Block* const> blocks);
  void send(bool lends);
  void continue_writing() {
    if (is_writing()) write();
  }
  /// Blocks that were lost with a connection, oldest first. They must be sent before any others.
  BlockChain& unsent() { return unsent_; }
  const BlockChain& unsent() const { return unsent_; }
  /// How many of them the last greeting has added.
  int newly_unsent_blocks() const { return newly_unsent_blocks_; }
  /// Blocks that have been sent, and are not confirmed.
  int unconfirmed_blocks() const { return kept_.size() + leaving_.size() - confirmed_; }
  int blocks_held() const { return kept_.size() + leaving_.size() + unsent_.size(); }
  /// Gives up the blocks that need not be kept any longer.
  BlockChain take_confirmed();
  bool has_confirmed() const { return confirmed_ > 0 && !kept_.empty(); }
  RunningTotal confirmed_total() const { return confirmed_total_; }
  std::size_t unwritten_bytes() const;

  // Receiving.

  Event read() {
    const bool is_idle = !has_fresh_header_ && !unread_.empty() && !stream_->is_readable();
    return is_idle ? Event::none : read_on();
  }
  const FrameHeader& header() const { return header_; }
  /// The caller takes them out.
  BlockChain& arrivals() { return arriving_; }

  /// Over all connections.
  std::uint64_t written_bytes() const { return written_bytes_; }
  std::uint64_t moved_bytes() const { return written_bytes_ + read_bytes_; }
  /// Bytes written to this connection less bytes that have arrived on it, modulo 2^64.
  std::uint64_t balance() const;

 private:
  enum class Stage : std::uint8_t { hung_up, greeting, open };
  using Parts = std::span<std::span<std::byte>>;

  void write();
  void note_written(std::size_t bytes);
  Event read_on();
  bool read_parts();
  Event accept_header();
  Event accept_greeting();
  /// Returns false if so many have not been sent.
  bool accept_confirmation();
  void expect_blocks();
  Event accept_frame();
  void expect_header();
  /// Forgets all that was under way on the connection, but for the blocks to keep.
  void abandon_frames();

  std::unique_ptr<Stream> stream_;
  /// Null while it is the stream. It is made ahead, since a destructor may take the real one.
  std::unique_ptr<Stream> stand_in_;
  Stage stage_ = Stage::open;
  bool has_peer_resumed_ = true;
  LinkFault breakage_ = LinkFault::none;
  /// The blocks of header_ are yet to be taken from the inbox, or to be checked.
  bool has_fresh_header_ = false;
  bool is_in_frame_ = false;
  RunningTotal confirmed_total_ = 0;
  RunningTotal received_total_ = 0;
  /// So many of the oldest blocks. A stream may go on using those of a burst that it has not all
  /// taken, so they are kept until it has.
  int confirmed_ = 0;
  int newly_unsent_blocks_ = 0;
  Parts unwritten_;
  Parts unread_;
  std::uint64_t written_bytes_ = 0;
  std::uint64_t read_bytes_ = 0;
  std::uint64_t earlier_balance_ = 0;

  // From the oldest to the newest.
  BlockChain kept_;
  BlockChain leaving_;
  BlockChain unsent_;
  BlockChain arriving_;

  BlockPool& inbox_;
  std::size_t block_bytes_;
  FrameSequences sequences_;
  std::vector<std::span<std::byte>> parts_to_write_;
  FrameHeader lone_header_;
  // A frame's blocks are read together with the header that follows.
  FrameHeader header_;
  FrameHeader next_header_;
  std::array<std::span<std::byte>, FrameHeader::max_blocks + 1> parts_to_read_;
};

}  // namespace relay
