#include "gateway/transport.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "gateway/block_codec.hpp"

namespace relay {
namespace {

/// Stands in between two connections.
class NoStream final : public Stream {
 public:
  std::size_t write(std::span<const std::span<std::byte>>) override { return 0; }
  bool is_readable() const override { return false; }
  std::size_t read(std::span<const std::span<std::byte>>) override { return 0; }
};

std::span<std::byte> bytes_of(FrameHeader& header) {
  return std::as_writable_bytes(std::span{&header, 1});
}

/// What is left of the parts after so many bytes.
std::span<std::span<std::byte>> skip(std::span<std::span<std::byte>> parts, std::size_t bytes) {
  for (; !parts.empty() && bytes >= parts.front().size(); parts = parts.subspan(1)) {
    bytes -= parts.front().size();
  }
  if (bytes > 0) parts.front() = parts.front().subspan(bytes);
  return parts;
}

}  // namespace

Transport::Transport(std::unique_ptr<Stream> stream, const FrameSequences& sequences,
                     BlockPool& inbox, std::size_t block_bytes)
    : stream_(std::move(stream)),
      stand_in_(std::make_unique<NoStream>()),
      inbox_(inbox),
      block_bytes_(block_bytes),
      sequences_(sequences) {
  expect_header();
}

void Transport::hang_up() {
  if (stage_ != Stage::hung_up) take_stream();
}

std::unique_ptr<Stream> Transport::take_stream() {
  breakage_ = breakage() != LinkFault::none ? breakage() : LinkFault::closed;
  stage_ = Stage::hung_up;
  abandon_frames();
  return stand_in_ ? std::exchange(stream_, std::move(stand_in_)) : nullptr;
}

void Transport::switch_to(std::unique_ptr<Stream> stream, const FrameSequences& sequences) {
  if (!stand_in_) stand_in_ = std::move(stream_);
  stream_ = std::move(stream);
  stage_ = Stage::greeting;
  has_peer_resumed_ = false;
  breakage_ = LinkFault::none;
  abandon_frames();
  sequences_.sending.continue_on(sequences.sending);
  sequences_.receiving.continue_on(sequences.receiving);
  add_frame({.is_greeting = 1}, {});
  send(/*lends=*/false);
}

void Transport::abandon_frames() {
  parts_to_write_.clear();
  unwritten_ = {};
  kept_.append(leaving_);
  while (!arriving_.empty()) inbox_.give_back(arriving_.pop());
  has_fresh_header_ = is_in_frame_ = false;
  expect_header();
  earlier_balance_ = written_bytes_ - read_bytes_;
}

void Transport::add_frame(FrameHeader header, std::span<Block* const> blocks) {
  header.confirmed = received_total_;
  BlockChecksums checksums{};
  const std::size_t first_part = parts_to_write_.size();
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    Block& block = *blocks[index];
    header.narrow |= (block.form.is_narrow ? 1 : 0) << index;
    header.packed |= (block.is_packed ? 1 : 0) << index;
    header.sorted |= (block.is_sorted ? 1 : 0) << index;
    checksums[index] = block.checksum;
    parts_to_write_.push_back(block.payload);
    leaving_.push(block);
  }
  sequences_.sending.seal(header, std::span{parts_to_write_}.subspan(first_part), checksums);
  if (blocks.empty()) {
    lone_header_ = header;
    parts_to_write_.push_back(bytes_of(lone_header_));
    return;
  }
  // Each part costs the kernel something, so the header and the first block go as one.
  std::span<std::byte>& first = parts_to_write_[first_part];
  first = {first.data() - frame_header_bytes, frame_header_bytes + first.size()};
  std::memcpy(first.data(), &header, sizeof header);
}

void Transport::send(bool lends) {
  unwritten_ = parts_to_write_;
  if (lends && breakage() == LinkFault::none) note_written(stream_->lend(unwritten_));
  write();
}

void Transport::write() {
  while (is_writing()) {
    const std::size_t bytes = breakage() == LinkFault::none ? stream_->write(unwritten_) : 0;
    if (bytes == 0) return;
    note_written(bytes);
  }
  parts_to_write_.clear();
  kept_.append(leaving_);
}

void Transport::note_written(std::size_t bytes) {
  unwritten_ = skip(unwritten_, bytes);
  written_bytes_ += bytes;
}

BlockChain Transport::take_confirmed() {
  BlockChain blocks;
  for (; has_confirmed(); --confirmed_) blocks.push(kept_.pop());
  return blocks;
}

std::size_t Transport::unwritten_bytes() const {
  std::size_t bytes = 0;
  for (const std::span<std::byte> part : unwritten_) bytes += part.size();
  return bytes;
}

std::uint64_t Transport::balance() const {
  return written_bytes_ - read_bytes_ - earlier_balance_ - stream_->unread_bytes() +
         stream_->overhead_balance();
}

Transport::Event Transport::read_on() {
  if (std::exchange(has_fresh_header_, false)) expect_blocks();
  while (breakage_ == LinkFault::none) {
    // The last part is the next header, which need not have come for this frame to be whole.
    if (is_in_frame_ && unread_.size() <= 1) return accept_frame();
    if (unread_.empty()) return accept_header();
    if (!read_parts()) break;
  }
  return Event::none;
}

bool Transport::read_parts() {
  if (!stream_->is_readable() || stream_->fault() != LinkFault::none) return false;
  const std::size_t bytes = stream_->read(unread_);
  unread_ = skip(unread_, bytes);
  read_bytes_ += bytes;
  return bytes > 0;
}

Transport::Event Transport::accept_header() {
  header_ = next_header_;
  if (!sequences_.receiving.check_header(header_)) {
    breakage_ = LinkFault::damaged;
    return Event::none;
  }
  const auto fits = [&](std::uint32_t bytes) { return bytes > 0 && bytes <= block_bytes_; };
  if (header_.blocks > FrameHeader::max_blocks ||
      !std::ranges::all_of(std::span{header_.block_bytes}.first(header_.blocks), fits) ||
      (header_.is_greeting != 0) != (stage_ == Stage::greeting) || !accept_confirmation()) {
    return Event::nonsense;
  }
  if (header_.is_greeting) return accept_greeting();
  has_fresh_header_ = true;
  return Event::header;
}

bool Transport::accept_confirmation() {
  const int blocks = static_cast<RunningTotal>(header_.confirmed - confirmed_total_);
  if (blocks > unconfirmed_blocks()) return false;
  confirmed_total_ = header_.confirmed;
  confirmed_ += blocks;
  return true;
}

Transport::Event Transport::accept_greeting() {
  if (header_.blocks > 0 || !sequences_.receiving.check_payload(header_, {})) {
    return Event::nonsense;
  }
  expect_header();
  stage_ = Stage::open;
  BlockChain lost = std::exchange(kept_, {});
  while (kept_.size() < confirmed_) kept_.push(lost.pop());
  newly_unsent_blocks_ = lost.size();
  lost.append(unsent_);
  unsent_ = lost;
  return Event::resumed;
}

void Transport::expect_header() {
  parts_to_read_[0] = bytes_of(next_header_);
  unread_ = std::span{parts_to_read_}.first(1);
}

void Transport::expect_blocks() {
  for (std::size_t index = 0; index < header_.blocks; ++index) {
    Block& block = inbox_.take();
    block.epoch = header_.epoch;
    block.item_bytes = header_.item_bytes;
    block.form = {.is_narrow = (header_.narrow >> index & 1) != 0};
    block.is_packed = (header_.packed >> index & 1) != 0;
    block.is_sorted = (header_.sorted >> index & 1) != 0;
    block.payload = BlockDecoder::room_for(block, header_.block_bytes[index]);
    arriving_.push(block);
    parts_to_read_[index] = block.payload;
  }
  parts_to_read_[header_.blocks] = bytes_of(next_header_);
  unread_ = std::span{parts_to_read_}.first(header_.blocks + 1);
  is_in_frame_ = true;
}

Transport::Event Transport::accept_frame() {
  std::array<std::span<std::byte>, FrameHeader::max_blocks> payload;
  const Block* block = arriving_.empty() ? nullptr : &arriving_.front();
  for (std::size_t index = 0; block != nullptr; block = block->next) {
    payload[index++] = block->payload;
  }
  if (!sequences_.receiving.check_payload(header_, std::span{payload}.first(header_.blocks))) {
    breakage_ = LinkFault::damaged;
    return Event::none;
  }
  is_in_frame_ = false;
  has_peer_resumed_ = true;
  received_total_ = static_cast<RunningTotal>(received_total_ + header_.blocks);
  return Event::frame;
}

}  // namespace relay
