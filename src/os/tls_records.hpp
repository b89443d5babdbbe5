// Carries TLS records, which it does not look into, over a TCP socket. No call blocks.
//
// TLS checks a record's length only once that many bytes have come, so a damaged length would leave
// its reader waiting for ever. Here each record follows an inverted copy of its length.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "os/descriptor.hpp"
#include "os/transfer.hpp"

namespace relay::os {

inline constexpr std::size_t tls_header_bytes = 5;
inline constexpr std::size_t length_copy_bytes = 2;

/// Returns false unless `records` are whole.
bool append_records(std::span<const std::byte> records, std::vector<std::byte>& wire);

/// What a socket has not taken yet. It has little more memory than that needs.
class UnsentRecords {
 public:
  static constexpr std::size_t chunk_bytes = 4096;

  std::size_t size() const { return size_; }
  /// Only while it is empty. It keeps what the socket does not take.
  Transfer send(const Descriptor& socket, std::span<const std::byte> wire);
  Transfer send_rest(const Descriptor& socket);

 private:
  std::vector<std::vector<std::byte>> chunks_;
  std::size_t sent_of_first_ = 0;
  std::size_t size_ = 0;
};

class RecordReader {
 public:
  /// From now on it reads the start of the next record together with the end of one. Until then it
  /// leaves in the socket whatever follows the record that it was asked for.
  void read_ahead() { reads_ahead_ = true; }

  /// Gives some bytes of the records, as TLS wrote them. A length that is damaged breaks it.
  Transfer read(const Descriptor& socket, std::span<std::byte> room);
  /// Whether the last read emptied the socket, and left nothing here.
  bool is_drained() const { return was_short_ && (body_left_ > 0 || filled_ < start_.size()); }
  bool is_damaged() const { return is_damaged_; }
  bool has_read_a_record() const { return has_read_a_record_; }
  std::uint64_t received_bytes() const { return received_bytes_; }

 private:
  Transfer read_start(const Descriptor& socket, std::span<std::byte> room);
  Transfer read_body(const Descriptor& socket, std::span<std::byte> room);

  /// The copy of the length, and the header.
  std::array<std::byte, length_copy_bytes + tls_header_bytes> start_{};
  std::size_t filled_ = 0;
  std::size_t header_given_ = 0;
  std::size_t body_left_ = 0;
  std::uint64_t received_bytes_ = 0;
  bool reads_ahead_ = false;
  bool was_short_ = false;
  bool is_damaged_ = false;
  bool has_read_a_record_ = false;
};

}  // namespace relay::os
