#include "relay/updates/detail/spool.hpp"

#include <algorithm>
#include <cstring>
#include <new>
#include <utility>

#include "channel/checksum.hpp"
#include "os/scratch_file.hpp"
#include "relay/base/window.hpp"

namespace relay::detail {
namespace {

struct Header {
  Rank from;
  std::uint32_t item_bytes;
};

}  // namespace

Spool::Spool(std::size_t block_bytes) : block_bytes_(block_bytes) {}
Spool::~Spool() = default;

bool Spool::push(Rank from, std::span<const std::byte> item, std::size_t most_memory_bytes) {
  const std::size_t entry_bytes = sizeof(Header) + item.size();
  if (empty() || blocks_.back().bytes.size() + entry_bytes > block_bytes_) {
    try {
      Block next;
      next.bytes.reserve(std::max(block_bytes_, entry_bytes + window_slack_bytes));
      blocks_.push_back(std::move(next));
      // The first may be half read.
      if (blocks_.size() > 2 && memory_bytes() > most_memory_bytes)
        try_to_file(*std::prev(blocks_.end(), 2));
    } catch (const std::bad_alloc&) {
      if (!empty() && blocks_.back().bytes.empty()) blocks_.pop_back();
      return false;
    }
  }
  const Header header{from, static_cast<std::uint32_t>(item.size())};
  const auto header_bytes = std::as_bytes(std::span{&header, 1});
  std::vector<std::byte>& bytes = blocks_.back().bytes;
  if (!bytes.empty()) bytes.resize(bytes.size() - window_slack_bytes);
  bytes.insert(bytes.end(), header_bytes.begin(), header_bytes.end());
  bytes.insert(bytes.end(), item.begin(), item.end());
  bytes.resize(bytes.size() + window_slack_bytes);
  used_bytes_ += entry_bytes;
  return true;
}

Backlog::Entry Spool::front() {
  Block& block = blocks_.front();
  if (block.bytes.empty()) read_back(block);
  Header header;
  std::memcpy(&header, block.bytes.data() + front_, sizeof header);
  return {header.from, {block.bytes.data() + front_ + sizeof header, header.item_bytes}};
}

void Spool::pop() {
  const std::size_t entry_bytes = sizeof(Header) + front().item.size();
  used_bytes_ -= entry_bytes;
  front_ += entry_bytes;
  if (front_ + window_slack_bytes < blocks_.front().bytes.size()) return;
  blocks_.pop_front();
  front_ = 0;
  lacks_disk_ = lacks_disk_ && !empty();
}

void Spool::clear() {
  blocks_.clear();
  file_.reset();
  front_ = used_bytes_ = filed_bytes_ = 0;
  lacks_disk_ = false;
}

void Spool::try_to_file(Block& block) {
  if (!file_) file_ = os::ScratchFile::try_make();
  const auto offset = file_ ? file_->try_append(block.bytes) : std::nullopt;
  if (filed_bytes_ == 0 && !offset) file_.reset();
  lacks_disk_ = !offset;
  if (!offset) return;
  block = {{}, *offset, block.bytes.size(), checksum(block.bytes, *offset)};
  filed_bytes_ += block.size - window_slack_bytes;
}

void Spool::read_back(Block& block) {
  std::vector<std::byte> bytes(block.size);
  file_->take(block.offset, bytes);
  // A disk may fail a write long after the call has returned.
  if (checksum(bytes, block.offset) != block.checksum)
    throw Error("a scratch file came back damaged. Check TMPDIR");
  block.bytes = std::move(bytes);
  filed_bytes_ -= block.size - window_slack_bytes;
  if (filed_bytes_ == 0) file_.reset();
}

}  // namespace relay::detail
