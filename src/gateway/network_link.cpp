#include "gateway/network_link.hpp"

#include <algorithm>
#include <cstring>
#include <limits>
#include <utility>

#include "gateway/gateway.hpp"
#include "link/runs.hpp"

namespace relay {
namespace {

/// Enough for TCP to time out, and for two looks after that.
constexpr int looks_for_losses_after_a_burst = 6;
/// A chain of less than this share of a burst brings no offer, and takes none up.
constexpr int short_chain_divisor = 4;

using Parts = std::span<std::span<std::byte>>;

std::span<std::byte> bytes_of(FrameHeader& header) {
  return std::as_writable_bytes(std::span{&header, 1});
}

/// What is left of the parts after so many bytes.
Parts skip(Parts parts, std::size_t bytes) {
  for (; !parts.empty() && bytes >= parts.front().size(); parts = parts.subspan(1)) {
    bytes -= parts.front().size();
  }
  if (bytes > 0) parts.front() = parts.front().subspan(bytes);
  return parts;
}

bool has_one_byte_tags(const Cargo& cargo) {
  return cargo.item_bytes > 0 && cargo.record_bytes == cargo.item_bytes + 1;
}

/// Moves a narrow block's constant from its payload to its form. False if nothing else is there.
bool take_constant(Block& block) {
  const std::size_t bytes = block.form.constant_bytes();
  if (block.payload.size() <= bytes) return false;
  std::memcpy(&block.form.constant, block.payload.last(bytes).data(), bytes);
  block.payload = block.payload.first(block.payload.size() - bytes);
  return true;
}

}  // namespace

NetworkLink::NetworkLink(Gateway& gateway, std::unique_ptr<Stream> stream,
                         const FrameSequences& sequences)
    : gateway_(gateway),
      stream_(std::move(stream)),
      sequences_(sequences),
      credit_(gateway.sizes().first_credit),
      granted_{.blocks = credit_},
      peers_credit_(credit_),
      parts_to_read_{bytes_of(next_header_)},
      unread_(parts_to_read_.data(), 1) {}

std::span<std::byte> NetworkLink::reserve() {
  if (fault_ != LinkFault::none) return {};
  if (tail_ == nullptr) tail_ = gateway_.take_block_for(*this);
  if (tail_ == nullptr) return {};
  // A part-filled block that is still waiting for credit goes on filling.
  is_tail_due_ = false;
  if (tail_->payload.empty()) {
    tail_->form = cargo_.can_narrow(gateway_.sizes().block_bytes) ? preferred_form_ : Form{};
  }
  room_form_ = tail_->form;
  return tail_->memory.subspan(Block::records_offset + tail_->payload.size(),
                               records_left_in_tail() * cargo_.in(room_form_).record_bytes);
}

std::size_t NetworkLink::records_left_in_tail() const {
  const Form& form = tail_->form;
  const std::size_t taken_bytes = tail_->payload.size() + form.constant_bytes();
  const std::size_t records =
      (gateway_.sizes().block_bytes - taken_bytes) / cargo_.in(form).record_bytes;
  return records - std::min(records, form.spare_records());
}

Holding NetworkLink::send(std::size_t bytes, SendReason reason) {
  has_more_ = reason != SendReason::last;
  if (bytes > 0) {
    tail_->payload = {tail_->payload.data(), tail_->payload.size() + bytes};
    if (records_left_in_tail() == 0) chain_.push(gateway_.prepare_to_lend(close_tail()));
  }
  if (reason == SendReason::full && blocks_held_back() < gateway_.sizes().burst) {
    return blocks_held_back() == 1 ? Holding::begun : Holding::continued;
  }
  stop_holding_back();
  is_tail_due_ = tail_ != nullptr && !tail_->payload.empty();
  // Its blocks are then filled again while they are still in the cache.
  if (reason == SendReason::full && credit_ >= backlog()) gateway_.send_bursts();
  return Holding::nothing;
}

Holding NetworkLink::adopt(Block& block, bool is_full) {
  if (!is_full && append_to_tail(block)) {
    gateway_.give_back(*this, block);
    return Holding::nothing;
  }
  if (tail_ != nullptr) chain_.push(close_tail());
  if (std::exchange(is_tail_due_, false)) stop_holding_back();
  if (is_full) {
    chain_.push(block);
    return send(0, SendReason::full);
  }
  tail_ = &block;
  if (blocks_held_back() >= gateway_.sizes().burst) stop_holding_back();
  return Holding::nothing;
}

bool NetworkLink::append_to_tail(const Block& block) {
  if (tail_ == nullptr || tail_->form != block.form) return false;
  const std::size_t bytes = tail_->payload.size() + block.payload.size();
  if (bytes + block.form.constant_bytes() > gateway_.sizes().block_bytes) return false;
  std::ranges::copy(block.payload, tail_->payload.data() + tail_->payload.size());
  tail_->payload = {tail_->payload.data(), bytes};
  return true;
}

/// A block is encoded while it is in the cache: now if it was filled here, and else as it leaves.
Block& NetworkLink::close_tail() {
  Block& block = *std::exchange(tail_, nullptr);
  return gateway_.has_lanes() ? block : encode(block);
}

Block& NetworkLink::encode(Block& block) {
  const Cargo cargo = cargo_.in(block.form);
  const auto runs = has_one_byte_tags(cargo) && gateway_.should_sort()
                        ? RunWriter::sort(block.payload, cargo.item_bytes)
                        : std::nullopt;
  block.is_sorted = runs.has_value();
  if (runs) block.payload = runs->items();

  const std::span buffer{block.payload.data() - packing_headroom_bytes,
                         packing_headroom_bytes + block.payload.size()};
  const std::size_t row_bytes = runs ? cargo.item_bytes : cargo.record_bytes;
  const auto packed_bytes = should_try_packing() ? pack(buffer, row_bytes) : std::nullopt;
  block.is_packed = packed_bytes.has_value();
  unpacked_blocks_ = block.is_packed ? 0 : unpacked_blocks_ + 1;
  if (packed_bytes) block.payload = buffer.first(*packed_bytes);

  if (runs) block.payload = runs->put_table_before(block.payload);
  std::memcpy(block.payload.data() + block.payload.size(), &block.form.constant,
              block.form.constant_bytes());
  block.payload = {block.payload.data(), block.payload.size() + block.form.constant_bytes()};
  block.checksum = sequences_.sending.checksum_of_block(block.payload);
  return block;
}

/// The blocks of lanes are small, and trying each would cost random items a nanosecond.
bool NetworkLink::should_try_packing() const {
  constexpr std::uint64_t first_tries = 4;
  constexpr std::uint64_t blocks_per_try = 64;
  return gateway_.may_pack() && (!gateway_.has_lanes() || unpacked_blocks_ < first_tries ||
                                 unpacked_blocks_ % blocks_per_try == 0);
}

bool NetworkLink::drain() {
  continue_writing();
  return chain_.empty() && (tail_ == nullptr || tail_->payload.empty()) && !is_writing();
}

void NetworkLink::stop_holding_back() {
  if (due_blocks_ == 0) due_since_ = gateway_.now();
  due_blocks_ = chain_.size();
}

void NetworkLink::take_up_offer() {
  if (offered_credit_ == 0 || short_chain_divisor * chain_.size() < gateway_.sizes().burst) return;
  if (due_blocks_ == 0) due_since_ = gateway_.now();
  due_blocks_ = std::max(due_blocks_, std::min(chain_.size(), credit_));
}

int NetworkLink::credit_to_return() const {
  if (offered_credit_ == 0 || backlog() > 0) return 0;
  return std::clamp(credit_ - gateway_.sizes().standing, 0, offered_credit_);
}

Time NetworkLink::receipts_due() const {
  if (untold_receipts_ == 0 || is_writing()) return never;
  return receipts_owed_since_ + (has_more_ ? gateway_.receipt_delay() : Duration{});
}

bool NetworkLink::has_news() const {
  if (is_writing()) return false;
  // A single block needs no request: standing credit comes back unasked.
  const bool must_ask = credit_ == 0 && told_backlog_ == 0 && backlog() > 1;
  // A receiver that knows what is being held back here will not hurry other links' items along.
  const bool has_stream_begun = !told_has_more_ && has_more_ && blocks_held_back() > 0;
  const bool has_stream_ended = told_has_more_ && !has_more_ && backlog() == 0;
  return must_ask || has_stream_begun || has_stream_ended || is_grant_urgent_ ||
         gateway_.now() >= receipts_due() || credit_to_return() > 0;
}

void NetworkLink::transmit(int blocks) {
  if (blocks_asked_for() <= 0) grant(standing_owed());
  credit_ -= blocks;
  if (blocks > 0) {
    gateway_.window().note_moved(blocks);
    looks_for_losses_left_ = looks_for_losses_after_a_burst;
    due_since_ = gateway_.now();
  }
  parts_to_write_.clear();
  is_lending_ = gateway_.should_lend(blocks);
  do {
    const int frame_blocks = std::min<int>(blocks, FrameHeader::max_blocks);
    blocks -= frame_blocks;
    append_frame(frame_blocks, /*is_last=*/blocks == 0);
  } while (blocks > 0);
  unwritten_ = parts_to_write_;
  if (is_lending_ && fault_ == LinkFault::none) note_written(stream_->lend(unwritten_));
  continue_writing();
}

void NetworkLink::append_frame(int blocks, bool is_last) {
  FrameHeader header{.epoch = static_cast<std::uint32_t>(cargo_.epoch) & FrameHeader::epoch_mask,
                     .item_bytes = static_cast<std::uint32_t>(cargo_.item_bytes),
                     .credit = static_cast<std::uint32_t>(std::exchange(untold_credit_, 0)),
                     .lost_blocks = std::exchange(untold_losses_, 0)};
  is_grant_urgent_ = false;
  header.is_offer = std::exchange(is_grant_an_offer_, false);
  header.receipts = std::min<int>(untold_receipts_, std::numeric_limits<std::uint8_t>::max());
  untold_receipts_ -= header.receipts;
  header.wants_receipt = is_lending_ && is_last;

  BlockChecksums checksums{};
  const std::size_t header_part = parts_to_write_.size();
  parts_to_write_.push_back(bytes_of(lone_header_));
  for (int index = 0; index < blocks; ++index) {
    Block& block = next_due_block();
    if (gateway_.has_lanes()) {
      if (leaving_.empty()) fetch(block.payload);
      if ((index + 1 < blocks || !is_last) && !chain_.empty()) {
        const Block& next = chain_.front();
        if (next.next != nullptr) fetch(std::as_bytes(std::span{next.next, 1}));
        fetch(next.payload);
      }
      encode(block);
    }
    ++sent_blocks_;
    block.loan_end = header.wants_receipt && index + 1 == blocks ? sent_blocks_ : 0;
    leaving_.push(block);
    header.narrow |= (block.form.is_narrow ? 1 : 0) << index;
    header.packed |= (block.is_packed ? 1 : 0) << index;
    header.sorted |= (block.is_sorted ? 1 : 0) << index;
    checksums[index] = block.checksum;
    if (index == 0)
      parts_to_write_[header_part] = {block.payload.data() - frame_header_bytes,
                                      frame_header_bytes};
    parts_to_write_.push_back(block.payload);
  }

  const bool has_borrowed = unacknowledged_.blocks > gateway_.sizes().standing;
  // The peer may wait for the rest of its grant before it sends anything.
  const GatewaySizes sizes = gateway_.sizes().for_sending();
  const int most_unacknowledged =
      sizes.floating < sizes.links ? sizes.standing : sizes.link_credit();
  const bool holds_back_the_rest =
      unacknowledged_.blocks >= most_unacknowledged && credit_ > 0 && (has_more_ || backlog() > 0);
  header.wants_acknowledgement = is_last && blocks > 0 && !is_lending_ &&
                                 ((has_borrowed && gateway_.note_burst()) || holds_back_the_rest);
  header.returned_credit = credit_to_return();
  credit_ -= header.returned_credit;
  if (backlog() == 0) offered_credit_ = 0;
  header.backlog = told_backlog_ = std::min(backlog(), FrameHeader::most_backlog);
  header.has_more = told_has_more_ = has_more_ || backlog() > 0;
  sequences_.sending.seal(header, std::span{parts_to_write_}.subspan(header_part + 1), checksums);
  std::memcpy(parts_to_write_[header_part].data(), &header, sizeof header);
  ++traffic_.frames_sent;
  if (blocks == 0) return;
  // Each part costs the kernel something, so the header and the first block go as one.
  std::span<std::byte>& first = *parts_to_write_.erase(parts_to_write_.begin() + header_part);
  first = {first.data() - frame_header_bytes, frame_header_bytes + first.size()};
}

Block& NetworkLink::next_due_block() {
  if (due_blocks_ == 0) {
    is_tail_due_ = false;
    return close_tail();
  }
  --due_blocks_;
  return chain_.pop();
}

void NetworkLink::continue_writing() {
  if (!is_writing() && leaving_.empty()) return;
  while (is_writing() && fault_ == LinkFault::none) {
    const std::size_t bytes = stream_->write(unwritten_);
    if (bytes == 0) return note_fault(stream_->fault());
    note_written(bytes);
  }
  while (is_lending_ && !leaving_.empty()) lent_.push(leaving_.pop());
  gateway_.prepare_to_give_back(leaving_);
  while (!leaving_.empty()) gateway_.give_back(*this, leaving_.pop());
}

void NetworkLink::note_written(std::size_t bytes) {
  unwritten_ = skip(unwritten_, bytes);
  traffic_.wire_bytes += bytes;
  gateway_.note_activity();
}

bool NetworkLink::end_loans(int loans) {
  while (loans > 0 && !lent_.empty()) {
    Block& block = lent_.pop();
    if (block.loan_end != 0) {
      --loans;
      const auto later = static_cast<int>(sent_blocks_ - block.loan_end);
      note_unacknowledged(later, later);
    }
    gateway_.give_back(*this, block);
  }
  return loans == 0;
}

void NetworkLink::look_at_acknowledgements() {
  if (!needs_a_look()) return;
  std::size_t bytes = stream_->unacknowledged_bytes();
  for (const std::span<std::byte> part : unwritten_) bytes += part.size();

  // A kernel may be slow to acknowledge a small last packet, which then holds memory but is no load
  // on the network. A few headers are neither.
  constexpr std::size_t negligible_bytes = 4 * frame_header_bytes;
  const std::size_t block_bytes = gateway_.sizes().block_bytes;
  const int whole_blocks = static_cast<int>(bytes / block_bytes);
  note_unacknowledged(whole_blocks + (bytes % block_bytes > negligible_bytes ? 1 : 0),
                      whole_blocks);
}

void NetworkLink::note_unacknowledged(int blocks, int in_flight) {
  if (in_flight < unacknowledged_.in_flight) {
    unacknowledged_.in_flight = in_flight;
    unacknowledged_.moved_at = gateway_.now();
  }
  unacknowledged_.blocks = std::min(unacknowledged_.blocks, blocks);
}

/// A loss counts once two looks have seen it. By then TCP knows if its retransmission was needless.
void NetworkLink::look_for_losses() {
  --looks_for_losses_left_;
  const std::size_t block_bytes = gateway_.sizes().block_bytes;
  const std::uint64_t seen = (stream_->lost_bytes() + block_bytes / 2) / block_bytes;
  const std::uint64_t certain = std::min(seen, std::exchange(lost_blocks_seen_, seen));
  if (seen == certain && unacknowledged_.blocks == 0) looks_for_losses_left_ = 0;
  if (certain <= lost_blocks_) return;
  const auto blocks = static_cast<int>(certain - std::exchange(lost_blocks_, certain));
  note_lost(blocks);
  constexpr int most_in_a_frame = std::numeric_limits<std::uint8_t>::max();
  untold_losses_ = static_cast<std::uint8_t>(std::min(untold_losses_ + blocks, most_in_a_frame));
}

/// While TCP waits to retry, this link's blocks fill the pool and the whole job stops. Both ends
/// come here. Links that lose nothing keep the long wait, which saves them acknowledgements.
void NetworkLink::note_lost(int blocks) {
  gateway_.window().note_lost(blocks);
  if (!std::exchange(is_lossy_, true)) stream_->retry_sooner();
}

int NetworkLink::standing_owed() const {
  return std::max(gateway_.sizes().standing - granted_.blocks, 0);
}

void NetworkLink::grant(int blocks) {
  peers_credit_ += blocks;
  untold_credit_ += blocks;
  granted_.blocks = peers_credit_ + arriving_.size() + arrived_.size();
}

/// Both chains were begun at the last exchange, so under even traffic they are about as long.
int NetworkLink::blocks_worth_offering() const {
  const GatewaySizes& sizes = gateway_.sizes();
  const bool is_about_to_ask = told_backlog_ == 0 && due_blocks_ > credit_ && !is_writing();
  if (!is_about_to_ask || short_chain_divisor * due_blocks_ < sizes.burst) return 0;
  if (!peer_has_more_ || peers_backlog_ > 0 || granted_.blocks > sizes.standing) return 0;
  return std::min({due_blocks_ + due_blocks_ / 8 + sizes.standing,
                   sizes.link_credit() - granted_.blocks, FrameHeader::most_returned_credit});
}

/// The few blocks that bring a request can wait for the burst that has been granted.
bool NetworkLink::is_pressing() {
  // Reading no further ahead than this, each frame can be passed on while it is still in the cache.
  const int few = gateway_.sizes().first_credit;
  bool has_read = false;
  while (arrived_.size() <= few && read_frame()) has_read = true;
  if (std::exchange(has_news_of_stream_, false) || stream_->fault() != LinkFault::none) return true;
  const bool is_burst_coming = granted_.in_flight > 0 || (has_read && blocks_asked_for() > 0);
  return arrived_.size() > (is_burst_coming ? few : 0);
}

std::span<const std::byte> NetworkLink::peek() {
  if (!records_.empty() || fault_ != LinkFault::none) return records_;
  while (arrived_.empty() && read_frame()) {
  }
  if (!arrived_.empty() && fault_ == LinkFault::none) open_next_block();
  note_fault(stream_->fault());
  return records_;
}

void NetworkLink::open_next_block() {
  const Block& block = arrived_.front();
  const std::uint64_t epochs_ahead = (block.epoch - cargo_.epoch) & FrameHeader::epoch_mask;
  if (epochs_ahead == 1) return;
  if (epochs_ahead != 0) return note_fault(LinkFault::damaged);
  if (block.item_bytes != cargo_.item_bytes) return note_fault(LinkFault::mismatched);
  if (block.form.is_narrow && !cargo_.can_narrow(gateway_.sizes().block_bytes)) {
    return note_fault(LinkFault::damaged);
  }

  peeked_form_ = block.form;
  const Cargo cargo = cargo_.in(block.form);
  if (block.is_sorted) {
    records_ = restore_sorted(block, cargo);
    if (records_.empty()) note_fault(LinkFault::damaged);
    return;
  }
  if (!block.is_packed) {
    if (block.payload.size() % cargo.record_bytes != 0) return note_fault(LinkFault::damaged);
    records_ = block.payload;
    return;
  }
  if (!unpacker_) {
    unpacker_ = Unpacker::open(block.payload, cargo.record_bytes,
                               gateway_.sizes().block_bytes / cargo.record_bytes);
    if (!unpacker_) return note_fault(LinkFault::damaged);
  }
  records_ = unpacker_->unpack(block.memory.data());
}

std::span<const std::byte> NetworkLink::restore_sorted(const Block& block, const Cargo& cargo) {
  RunReader runs;
  const std::size_t max_records = gateway_.sizes().block_bytes / cargo.record_bytes;
  if (!has_one_byte_tags(cargo) || !runs.open(block.payload, max_records)) return {};
  std::span<const std::byte> items = runs.items();
  if (block.is_packed) {
    // The block has room for all of them at once, with a byte to spare for each.
    auto unpacker = Unpacker::open(items, cargo.item_bytes, runs.count());
    if (!unpacker) return {};
    items = unpacker->unpack(block.memory.data() + runs.count());
  }
  if (items.size() != runs.count() * cargo.item_bytes) return {};
  return runs.restore(items.data(), cargo.item_bytes, block.memory.data());
}

void NetworkLink::release(std::size_t bytes) {
  records_ = records_.subspan(bytes);
  if (bytes == 0 || !records_.empty() || (unpacker_ && !unpacker_->is_finished())) return;
  unpacker_.reset();
  gateway_.inbox().give_back(arrived_.pop());
  // This is no progress to wait for: a link that is read slowly would hold up all the others.
  --granted_.blocks;
}

bool NetworkLink::read_frame() {
  while (fault_ == LinkFault::none) {
    // The last part is the next header, which need not have come for this frame to be whole.
    if (!arriving_.empty() && unread_.size() <= 1) {
      accept_frame();
      return true;
    }
    if (unread_.empty() ? !accept_header() : !read_parts()) break;
  }
  return false;
}

bool NetworkLink::read_parts() {
  if (!stream_->is_readable() || stream_->fault() != LinkFault::none) return false;
  const std::size_t bytes = stream_->read(unread_);
  if (bytes == 0) return false;
  unread_ = skip(unread_, bytes);
  read_bytes_ += bytes;
  gateway_.note_activity();
  return true;
}

bool NetworkLink::accept_header() {
  header_ = next_header_;
  constexpr std::uint32_t most_blocks = 1 << 28;
  const auto fits = [&](std::uint32_t bytes) {
    return bytes > 0 && bytes <= gateway_.sizes().block_bytes;
  };
  if (!sequences_.receiving.check_header(header_) ||
      header_.blocks + header_.returned_credit > peers_credit_ ||
      header_.credit > most_blocks - credit_ || header_.blocks > FrameHeader::max_blocks ||
      !std::ranges::all_of(std::span{header_.block_bytes}.first(header_.blocks), fits) ||
      !end_loans(header_.receipts)) {
    note_fault(LinkFault::damaged);
    return false;
  }

  for (std::size_t index = 0; index < header_.blocks; ++index) {
    Block& block = gateway_.inbox().take();
    block.epoch = header_.epoch;
    block.item_bytes = header_.item_bytes;
    block.form = {.is_narrow = (header_.narrow >> index & 1) != 0};
    block.is_packed = (header_.packed >> index & 1) != 0;
    block.is_sorted = (header_.sorted >> index & 1) != 0;
    // Anything but plain records goes to the back, and becomes records at the front.
    const bool is_plain = !block.is_packed && !block.is_sorted;
    const std::size_t bytes = header_.block_bytes[index];
    const std::size_t back = block.memory.size() - packing_slack_bytes - bytes;
    block.payload = block.memory.subspan(is_plain ? Block::records_offset : back, bytes);
    arriving_.push(block);
    parts_to_read_[index] = block.payload;
  }
  parts_to_read_[header_.blocks] = bytes_of(next_header_);
  unread_ = std::span{parts_to_read_}.first(header_.blocks + 1);

  credit_ += static_cast<int>(header_.credit);
  if (header_.is_offer) {
    offered_credit_ = std::min<int>(header_.credit, FrameHeader::most_returned_credit);
  }
  peers_credit_ -= header_.blocks + header_.returned_credit;
  granted_.blocks -= header_.returned_credit;
  peers_backlog_ = static_cast<int>(header_.backlog);
  granted_.in_flight = std::min(peers_credit_, peers_backlog_) + header_.blocks;
  if (header_.lost_blocks > 0) note_lost(header_.lost_blocks);
  if (arriving_.empty()) accept_frame();
  return true;
}

void NetworkLink::accept_frame() {
  std::array<std::span<std::byte>, FrameHeader::max_blocks> payload;
  const Block* block = arriving_.empty() ? nullptr : &arriving_.front();
  for (std::size_t index = 0; block != nullptr; block = block->next) {
    payload[index++] = block->payload;
  }
  if (!sequences_.receiving.check_payload(header_, std::span{payload}.first(header_.blocks))) {
    return note_fault(LinkFault::damaged);
  }
  while (!arriving_.empty()) {
    Block& whole = arriving_.pop();
    arrived_.push(whole);
    if (!take_constant(whole)) return note_fault(LinkFault::damaged);
  }
  has_news_of_stream_ |= peer_has_more_ != (header_.has_more != 0);
  peer_has_more_ = header_.has_more != 0;
  granted_.in_flight -= header_.blocks;
  if (header_.wants_acknowledgement) stream_->acknowledge();
  if (untold_receipts_ == 0) receipts_owed_since_ = gateway_.now();
  untold_receipts_ += header_.wants_receipt;
  granted_.moved_at = gateway_.now();
  gateway_.window().note_moved(header_.blocks);
}

void NetworkLink::look_at_packet_size() {
  if (const std::size_t bytes = stream_->packet_bytes();
      bytes > 0 && std::exchange(packet_bytes_, bytes) != bytes) {
    gateway_.fit_credit_to_packets();
  }
}

void NetworkLink::examine(Duration patience) {
  stream_->examine(patience);
  look_at_packet_size();
  // What has arrived may never be pulled, and a broken connection must be reported all the same.
  if (fault_ == LinkFault::none && stream_->fault() == LinkFault::reset) fault_ = LinkFault::reset;
}

Transit NetworkLink::transit() {
  const bool has_blocks = !chain_.empty() || (tail_ != nullptr && !tail_->payload.empty());
  const bool may_yet_ask = blocks_held_back() > 0 && told_backlog_ == 0;
  return {.balance = traffic_.wire_bytes - read_bytes_ - stream_->unread_bytes(),
          .may_send = is_writing() || (has_blocks && credit_ > 0) || may_yet_ask};
}

/// The end of a stream comes after the items that came before it.
void NetworkLink::note_fault(LinkFault fault) {
  const bool is_an_end = fault == LinkFault::closed || fault == LinkFault::reset;
  if (fault_ == LinkFault::none && (!is_an_end || arrived_.empty())) fault_ = fault;
}

}  // namespace relay
