#include "os/tls_session.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <new>
#include <string_view>
#include <utility>

#include "os/log.hpp"
#include "os/openssl.hpp"

namespace relay::os {
namespace {

using Result = Transfer::Result;

constexpr std::string_view identity = "relay";
constexpr const char* suite_name = "TLS_AES_256_GCM_SHA384";
constexpr std::array<unsigned char, 2> suite_number{0x13, 0x02};
constexpr int security_level_of_128_bits = 3;

/// Where one send puts its records. One for each session would pass the bound on memory, so the
/// process keeps one, and a send that finds it taken makes its own.
class BorrowedWire {
 public:
  BorrowedWire() {
    if (!wire_) wire_ = std::make_unique<std::vector<std::byte>>();
    wire_->clear();
    wire_->reserve(TlsSession::wire_bytes_for(TlsSession::batch_bytes));
  }
  BorrowedWire(const BorrowedWire&) = delete;
  BorrowedWire& operator=(const BorrowedWire&) = delete;
  ~BorrowedWire() { wire_.reset(spare.exchange(wire_.release())); }

  std::vector<std::byte>& operator*() const { return *wire_; }

 private:
  static inline std::atomic<std::vector<std::byte>*> spare = nullptr;
  std::unique_ptr<std::vector<std::byte>> wire_{spare.exchange(nullptr)};
};

}  // namespace

/// What OpenSSL calls. Its BIO leads back to the session.
struct TlsSession::Callbacks {
  static TlsSession& owner_of(BIO* bio) {
    return *static_cast<TlsSession*>(OpenSsl::get().BIO_get_data(bio));
  }

  static int write(BIO* bio, const char* bytes, int count) {
    TlsSession& owner = owner_of(bio);
    // An alert, while reading. The connection is about to be closed, which says as much.
    if (owner.wire_ == nullptr) return count;
    const std::size_t before = owner.wire_->size();
    try {
      const std::span records{bytes, static_cast<std::size_t>(count)};
      if (!append_records(std::as_bytes(records), *owner.wire_)) return -1;
    } catch (const std::bad_alloc&) {
      return -1;
    }
    owner.written_bytes_ += owner.wire_->size() - before;
    return count;
  }

  static int read(BIO* bio, char* bytes, int count) {
    TlsSession& owner = owner_of(bio);
    const auto room = std::as_writable_bytes(std::span{bytes, static_cast<std::size_t>(count)});
    const bool has_nothing =
        !*owner.socket_ || (owner.may_stop_when_drained_ && owner.reader_.is_drained());
    owner.last_read_ =
        has_nothing ? Transfer{Result::would_block} : owner.reader_.read(*owner.socket_, room);
    const bool has_moved = owner.last_read_.result == Result::moved;
    // The owner deals with an end too.
    const OpenSsl& ssl = OpenSsl::get();
    (has_moved ? ssl.BIO_clear_flags : ssl.BIO_set_flags)(bio,
                                                          BIO_FLAGS_READ | BIO_FLAGS_SHOULD_RETRY);
    return has_moved ? static_cast<int>(owner.last_read_.bytes) : -1;
  }

  static long control(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  }

  static int find_key(SSL* connection, const unsigned char* /*name*/, std::size_t /*length*/,
                      SSL_SESSION** found) {
    const OpenSsl& ssl = OpenSsl::get();
    const KeyBytes& key = owner_of(ssl.SSL_get_rbio(connection)).shared_key_;
    OpenSsl::Owned<SSL_SESSION> session{ssl.SSL_SESSION_new(), ssl.SSL_SESSION_free};
    const SSL_CIPHER* const suite = ssl.SSL_CIPHER_find(connection, suite_number.data());
    if (!session || suite == nullptr ||
        ssl.SSL_SESSION_set1_master_key(session.get(), as_unsigned(key.data()), key.size()) != 1 ||
        ssl.SSL_SESSION_set_cipher(session.get(), suite) != 1 ||
        ssl.SSL_SESSION_set_protocol_version(session.get(), TLS1_3_VERSION) != 1) {
      return 0;
    }
    *found = session.release();
    return 1;
  }

  static int offer_key(SSL* connection, const EVP_MD* /*digest*/, const unsigned char** name,
                       std::size_t* length, SSL_SESSION** offered) {
    *name = reinterpret_cast<const unsigned char*>(identity.data());
    *length = identity.size();
    return find_key(connection, *name, *length, offered);
  }

  static BIO_METHOD* make_method() {
    const OpenSsl& ssl = OpenSsl::get();
    BIO_METHOD* const method = ssl.BIO_meth_new(BIO_TYPE_SOURCE_SINK, "relay");
    ssl.check(method != nullptr, "set up TLS");
    ssl.BIO_meth_set_write(method, write);
    ssl.BIO_meth_set_read(method, read);
    ssl.BIO_meth_set_ctrl(method, control);
    return method;
  }

  static SSL_CTX* make_context() {
    const OpenSsl& ssl = OpenSsl::get();
    OpenSsl::Owned<SSL_CTX> owned{ssl.SSL_CTX_new(ssl.TLS_method()), ssl.SSL_CTX_free};
    SSL_CTX* const context = owned.get();
    const auto set = [&](int setting, long number, const char* text = nullptr) {
      return ssl.SSL_CTX_ctrl(context, setting, number, const_cast<char*>(text)) > 0;
    };
    ssl.check(owned && set(SSL_CTRL_SET_MAX_PROTO_VERSION, TLS1_3_VERSION) &&
                  set(SSL_CTRL_SET_MIN_PROTO_VERSION, TLS1_3_VERSION) &&
                  ssl.SSL_CTX_set_ciphersuites(context, suite_name) == 1 &&
                  // In FIPS mode there may be no X25519. All ends know P-256 then.
                  (set(SSL_CTRL_SET_GROUPS_LIST, 0, "X25519") ||
                   set(SSL_CTRL_SET_GROUPS_LIST, 0, "P-256")),
              "set up TLS 1.3");
    ssl.ERR_clear_error();
    set(SSL_CTRL_MODE, SSL_MODE_RELEASE_BUFFERS);
    set(SSL_CTRL_SET_SESS_CACHE_MODE, SSL_SESS_CACHE_OFF);
    ssl.SSL_CTX_set_num_tickets(context, 0);
    // The host's openssl.cnf may have set these, for connections with certificates and strangers.
    ssl.SSL_CTX_clear_options(context, ~std::uint64_t{0});
    ssl.SSL_CTX_set_block_padding(context, 0);
    ssl.SSL_CTX_set_verify(context, SSL_VERIFY_NONE, nullptr);
    ssl.SSL_CTX_set_security_level(context, security_level_of_128_bits);
    ssl.SSL_CTX_set_psk_use_session_callback(context, offer_key);
    ssl.SSL_CTX_set_psk_find_session_callback(context, find_key);
    return owned.release();
  }
};

TlsSession::TlsSession(Role role, const KeyBytes& shared_key, std::uint64_t records_per_key)
    : session_(nullptr, OpenSsl::get().SSL_free),
      role_(role),
      shared_key_(shared_key),
      records_per_key_(records_per_key) {
  static SSL_CTX* const context = Callbacks::make_context();
  static const BIO_METHOD* const method = Callbacks::make_method();
  const OpenSsl& ssl = OpenSsl::get();
  session_.reset(ssl.SSL_new(context));
  BIO* const bio = session_ ? ssl.BIO_new(method) : nullptr;
  ssl.check(bio != nullptr, "begin a TLS session");
  ssl.BIO_set_data(bio, this);
  ssl.SSL_set_bio(session_.get(), bio, bio);
  if (role == Role::server) {
    ssl.SSL_set_accept_state(session_.get());
    return;
  }
  // No certificate is trusted, so only the key will do.
  ssl.SSL_set_verify(session_.get(), SSL_VERIFY_PEER, nullptr);
  ssl.SSL_set_connect_state(session_.get());
}

TlsSession::~TlsSession() = default;

bool TlsSession::say_hello(std::vector<std::byte>& wire) {
  return shake_hands(Descriptor{}, wire).result == Result::would_block;
}

Transfer TlsSession::shake_hands(const Descriptor& socket, std::vector<std::byte>& wire) {
  if (is_broken_) return {Result::broken};
  const OpenSsl& ssl = OpenSsl::get();
  socket_ = &socket;
  wire_ = &wire;
  last_read_ = {};
  const bool is_done = ssl.SSL_do_handshake(session_.get()) == 1;
  wire_ = nullptr;
  if (is_done && ssl.SSL_session_reused(session_.get()) == 1) return {Result::moved};
  // A client's hello is one record. If the server waits for more, a length in it is damaged.
  const bool is_cut_short =
      role_ == Role::server && reader_.has_read_a_record() && written_bytes_ == 0;
  if (is_done || is_cut_short) last_read_ = {};
  return obstacle();
}

bool TlsSession::encrypt(std::span<const std::byte> bytes, std::vector<std::byte>& wire) {
  taken_bytes_ += bytes.size();
  while (!bytes.empty()) {
    const std::size_t count = std::min(bytes.size(), record_bytes);
    if (!write_record(bytes.first(count), wire)) return false;
    bytes = bytes.subspan(count);
  }
  return true;
}

bool TlsSession::write_record(std::span<const std::byte> bytes, std::vector<std::byte>& wire) {
  if (is_broken_) return false;
  const OpenSsl& ssl = OpenSsl::get();
  const bool is_key_spent = ++records_ % records_per_key_ == 0;
  std::size_t written = 0;
  wire_ = &wire;
  is_broken_ =
      (is_key_spent && ssl.SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) ||
      ssl.SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &written) != 1;
  wire_ = nullptr;
  if (is_broken_) ssl.ERR_clear_error();
  return !is_broken_;
}

/// A record costs as much as a few KiB of it, so small parts are gathered.
std::size_t TlsSession::encrypt_batch(Parts parts, std::vector<std::byte>& wire) {
  std::array<std::byte, record_bytes> record;
  std::size_t filled = 0;
  std::size_t total = 0;
  for (std::span<const std::byte> part : parts) {
    part = part.first(std::min(part.size(), batch_bytes - total));
    total += part.size();
    while (!part.empty()) {
      const auto piece = part.first(std::min(part.size(), record_bytes - filled));
      part = part.subspan(piece.size());
      if (piece.size() < record_bytes) std::ranges::copy(piece, &record[filled]);
      filled += piece.size();
      if (filled < record_bytes) continue;
      filled = 0;
      if (!write_record(piece.size() < record_bytes ? std::span{record} : piece, wire)) return 0;
    }
  }
  return filled == 0 || write_record(std::span{record}.first(filled), wire) ? total : 0;
}

Transfer TlsSession::send(const Descriptor& socket, Parts parts) {
  if (is_broken_) return {Result::broken};
  Transfer sent;
  try {
    if (owed_bytes_ == 0) {
      const BorrowedWire wire;
      owed_bytes_ = encrypt_batch(parts, *wire);
      if (is_broken_) return {Result::broken};
      if (owed_bytes_ > 0) sent = unsent_.send(socket, *wire);
    }
  } catch (const std::bad_alloc&) {
    is_broken_ = true;
    return {Result::broken};
  }
  while (sent.result == Result::moved && unsent_.size() > 0) sent = unsent_.send_rest(socket);

  // So the caller knows how much is left, and calls again for as long as there is any.
  std::size_t offered = 0;
  for (const std::span<std::byte> part : parts) offered += part.size();
  const std::size_t taken = std::min(offered, owed_bytes_ - std::min(owed_bytes_, unsent_.size()));
  if (taken == 0) return {sent.result, 0, sent.is_abandoned};
  owed_bytes_ -= taken;
  taken_bytes_ += taken;
  return {Result::moved, taken};
}

Transfer TlsSession::receive(const Descriptor& socket, Parts parts) {
  if (is_broken_) return {Result::broken};
  const OpenSsl& ssl = OpenSsl::get();
  socket_ = &socket;
  const std::uint64_t received_before = reader_.received_bytes();
  Transfer outcome;
  std::size_t total = 0;
  for (std::span<std::byte> room : parts) {
    while (!room.empty() && outcome.result == Result::moved) {
      may_stop_when_drained_ = total > 0 && reader_.received_bytes() > received_before;
      last_read_ = {};
      std::size_t count = 0;
      if (ssl.SSL_read_ex(session_.get(), room.data(), room.size(), &count) != 1) {
        outcome = obstacle();
        break;
      }
      room = room.subspan(count);
      total += count;
    }
  }
  given_bytes_ += total;
  if (total > 0 && outcome.result == Result::would_block) outcome.result = Result::moved;
  outcome.bytes = total;
  return outcome;
}

Transfer TlsSession::obstacle() {
  if (last_read_.result != Result::moved && !reader_.is_damaged()) return last_read_;
  is_broken_ = true;
  const OpenSsl& ssl = OpenSsl::get();
  const char* const reason = ssl.ERR_reason_error_string(ssl.ERR_get_error());
  ssl.ERR_clear_error();
  static std::atomic<bool> has_warned = false;
  log(has_warned.exchange(true) ? LogLevel::info : LogLevel::warn,
      "dropped an encrypted connection, whose bytes were damaged or altered (",
      reason != nullptr ? reason : "bad length", ")");
  return {Result::broken};
}

}  // namespace relay::os
