#include "os/tls_records.hpp"

#include <sys/socket.h>

#include <algorithm>

namespace relay::os {
namespace {

using Result = Transfer::Result;

std::size_t length_in(std::span<const std::byte> header) {
  return std::to_integer<std::size_t>(header[3]) << 8 | std::to_integer<std::size_t>(header[4]);
}

std::array<std::byte, length_copy_bytes> copy_of_length(std::span<const std::byte> header) {
  return {~header[3], ~header[4]};
}

}  // namespace

bool append_records(std::span<const std::byte> records, std::vector<std::byte>& wire) {
  while (records.size() >= tls_header_bytes) {
    const std::size_t bytes = tls_header_bytes + length_in(records);
    if (bytes > records.size()) break;
    for (const std::byte part : copy_of_length(records)) wire.push_back(part);
    wire.insert(wire.end(), records.data(), records.data() + bytes);
    records = records.subspan(bytes);
  }
  return records.empty();
}

Transfer UnsentRecords::send(const Descriptor& socket, std::span<const std::byte> wire) {
  const Transfer sent =
      Transfer::of_call(::send(socket.number(), wire.data(), wire.size(), MSG_NOSIGNAL));
  for (wire = wire.subspan(sent.bytes); !wire.empty();) {
    const auto chunk = wire.first(std::min(wire.size(), chunk_bytes));
    chunks_.emplace_back(chunk.begin(), chunk.end());
    size_ += chunk.size();
    wire = wire.subspan(chunk.size());
  }
  return sent;
}

Transfer UnsentRecords::send_rest(const Descriptor& socket) {
  std::array<iovec, 64> vectors;
  const std::size_t count = std::min(chunks_.size(), vectors.size());
  for (std::size_t index = 0; index < count; ++index) {
    const auto part = std::span{chunks_[index]}.subspan(index == 0 ? sent_of_first_ : 0);
    vectors[index] = {part.data(), part.size()};
  }
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = count};
  const Transfer sent = Transfer::of_call(::sendmsg(socket.number(), &message, MSG_NOSIGNAL));
  size_ -= sent.bytes;
  auto first = chunks_.begin();
  for (sent_of_first_ += sent.bytes; first != chunks_.end() && sent_of_first_ >= first->size();) {
    sent_of_first_ -= first++->size();
  }
  chunks_.erase(chunks_.begin(), first);
  return sent;
}

Transfer RecordReader::read(const Descriptor& socket, std::span<std::byte> room) {
  return body_left_ == 0 ? read_start(socket, room) : read_body(socket, room);
}

Transfer RecordReader::read_start(const Descriptor& socket, std::span<std::byte> room) {
  while (filled_ < start_.size()) {
    const Transfer got =
        Transfer::of_call(::recv(socket.number(), &start_[filled_], start_.size() - filled_, 0));
    if (got.result != Result::moved) return got;
    filled_ += got.bytes;
    received_bytes_ += got.bytes;
    was_short_ = false;
  }
  const auto header = std::span{start_}.last<tls_header_bytes>();
  is_damaged_ = !std::ranges::equal(copy_of_length(header), std::span{start_}.first<2>());
  if (is_damaged_) return {Result::broken};
  const std::size_t bytes = std::min(room.size(), header.size() - header_given_);
  std::copy_n(&header[header_given_], bytes, room.begin());
  header_given_ += bytes;
  if (header_given_ == header.size()) {
    body_left_ = length_in(header);
    filled_ = header_given_ = 0;
    was_short_ = false;
  }
  return {Result::moved, bytes};
}

Transfer RecordReader::read_body(const Descriptor& socket, std::span<std::byte> room) {
  const std::size_t wanted = std::min(room.size(), body_left_);
  const std::size_t ahead = reads_ahead_ && wanted == body_left_ ? start_.size() : 0;
  std::array<iovec, 2> vectors{{{room.data(), wanted}, {start_.data(), ahead}}};
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  Transfer got = Transfer::of_call(::recvmsg(socket.number(), &message, 0));
  received_bytes_ += got.bytes;
  was_short_ = got.bytes < wanted + ahead;
  filled_ = got.bytes - std::min(got.bytes, wanted);
  got.bytes -= filled_;
  body_left_ -= got.bytes;
  has_read_a_record_ |= body_left_ == 0;
  return got;
}

}  // namespace relay::os
