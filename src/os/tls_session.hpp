// One end of an encrypted TCP connection: OpenSSL's TLS 1.3, with a pre-shared key, X25519 and
// AES-256-GCM. Each session has fresh keys, and none is ever resumed. No call blocks.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "os/encryption_key.hpp"
#include "os/tls_records.hpp"

struct ssl_st;

namespace relay::os {

class TlsSession {
 public:
  enum class Role { client, server };
  using Parts = std::span<const std::span<std::byte>>;

  static constexpr std::size_t record_bytes = 16 << 10;
  /// The header, the type and the tag.
  static constexpr std::size_t record_overhead_bytes =
      length_copy_bytes + tls_header_bytes + 1 + 16;
  /// The most that one send encrypts.
  static constexpr std::size_t batch_bytes = 8 * record_bytes;
  /// RFC 8446 allows a key 2^24.5 full ones.
  static constexpr std::uint64_t usual_records_per_key = 1 << 23;

  static constexpr std::size_t wire_bytes_for(std::size_t bytes) {
    return bytes + (bytes + record_bytes - 1) / record_bytes * record_overhead_bytes;
  }

  TlsSession(Role role, const KeyBytes& shared_key,
             std::uint64_t records_per_key = usual_records_per_key);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // For an owner that sends the bytes itself, in the order in which it gets them.

  /// A client's first step, which reads nothing. Returns false if it is broken.
  bool say_hello(std::vector<std::byte>& wire);
  /// Appends what is to be sent. It has `moved` once the handshake is done.
  Transfer shake_hands(const Descriptor& socket, std::vector<std::byte>& wire);
  /// Returns false if it is broken, for want of memory.
  bool encrypt(std::span<const std::byte> bytes, std::vector<std::byte>& wire);

  // As a socket's calls.

  /// Bytes that it does not take may have been encrypted, and must be the next that are offered.
  Transfer send(const Descriptor& socket, Parts parts);
  /// It fills the parts, or empties the socket. Bytes may come together with the end or a breakage,
  /// and all that come are genuine.
  Transfer receive(const Descriptor& socket, Parts parts);
  /// See RecordReader.
  void read_ahead() { reader_.read_ahead(); }

  /// The bytes that it has added to what was sent, less those that it has kept back of what was
  /// received, modulo 2^64. With nothing under way, those of the two ends add up to zero.
  std::uint64_t overhead_balance() const {
    return written_bytes_ - unsent_.size() - taken_bytes_ - reader_.received_bytes() + given_bytes_;
  }

 private:
  struct Callbacks;

  /// Returns how many bytes of the parts that was, or zero if it is broken.
  std::size_t encrypt_batch(Parts parts, std::vector<std::byte>& wire);
  bool write_record(std::span<const std::byte> bytes, std::vector<std::byte>& wire);
  /// Why OpenSSL's last call has failed.
  Transfer obstacle();

  std::unique_ptr<ssl_st, void (*)(ssl_st*)> session_;
  Role role_;
  KeyBytes shared_key_;
  std::uint64_t records_per_key_;
  std::uint64_t records_ = 0;
  RecordReader reader_;
  UnsentRecords unsent_;
  /// Those that are encrypted, and that send() has not reported as taken.
  std::size_t owed_bytes_ = 0;
  bool is_broken_ = false;

  // For the callbacks, during one call.
  const Descriptor* socket_ = nullptr;
  std::vector<std::byte>* wire_ = nullptr;
  bool may_stop_when_drained_ = false;
  Transfer last_read_;

  std::uint64_t written_bytes_ = 0;
  std::uint64_t taken_bytes_ = 0;
  std::uint64_t given_bytes_ = 0;
};

}  // namespace relay::os
