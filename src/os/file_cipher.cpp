#include "os/file_cipher.hpp"

#include <sys/random.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <utility>
#include <vector>

#include "os/descriptor.hpp"
#include "os/openssl.hpp"

namespace relay::os {
namespace {

struct Header {
  std::array<char, mark_of_encrypted_file.size()> mark{};
  decltype(EncryptionKey::fingerprint) fingerprint{};
  /// Of itself and the two that follow, which are Tink's header.
  std::uint8_t length = 40;
  std::array<std::byte, 32> salt{};
  std::array<std::byte, 7> nonce_prefix{};
};

constexpr std::size_t header_bytes = sizeof(Header);
static_assert(header_bytes == 56);
constexpr std::size_t tag_bytes = 16;
constexpr std::size_t segment_bytes = 64 << 10;
/// The first segment has the header in place of as many of these.
constexpr std::size_t plain_segment_bytes = segment_bytes - tag_bytes;

std::uint64_t segments_for(std::uint64_t plain_bytes) {
  return (header_bytes + plain_bytes + plain_segment_bytes - 1) / plain_segment_bytes;
}

void fill_from_kernel(std::span<std::byte> bytes) {
  // So few bytes come whole, or not at all.
  while (::getrandom(bytes.data(), bytes.size(), 0) != std::ssize(bytes)) {
    if (errno != EINTR) throw_system_error("draw a salt");
  }
}

/// AES-256-GCM under one file's key, in one direction.
class SegmentCipher {
 public:
  enum Direction { decrypting = 0, encrypting = 1 };

  SegmentCipher(const EncryptionKey& key, const Header& header, Direction direction)
      : nonce_prefix_(header.nonce_prefix) {
    const KeyBytes own_key = derive_key(key.for_files, header.salt, mark_of_encrypted_file);
    ssl_.check(
        context_ && ssl_.EVP_CipherInit_ex(context_.get(), ssl_.EVP_aes_256_gcm(), nullptr,
                                           as_unsigned(own_key.data()), nullptr, direction) == 1,
        "set up AES-GCM");
  }

  void begin(std::uint64_t segment, bool is_last) {
    if (segment >> 32 != 0) throw Error("a file is too long to be encrypted");
    std::array<std::byte, 12> nonce{};
    auto* next = std::copy(nonce_prefix_.begin(), nonce_prefix_.end(), nonce.data());
    for (const int shift : {24, 16, 8, 0}) *next++ = static_cast<std::byte>(segment >> shift);
    *next = static_cast<std::byte>(is_last);
    constexpr int same_direction = -1;
    ssl_.check(ssl_.EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr,
                                      as_unsigned(nonce.data()), same_direction) == 1,
               "set a nonce");
  }

  /// It may do so in place.
  void transform(std::span<const std::byte> from, std::byte* to) {
    int length = 0;
    ssl_.check(from.empty() || ssl_.EVP_CipherUpdate(context_.get(), as_unsigned(to), &length,
                                                     as_unsigned(from.data()),
                                                     static_cast<int>(from.size())) == 1,
               "run AES-GCM");
  }

  void write_tag(std::byte* tag) {
    ssl_.check(finish() && control(EVP_CTRL_AEAD_GET_TAG, tag), "finish a segment");
  }
  bool has_tag(std::byte* tag) { return control(EVP_CTRL_AEAD_SET_TAG, tag) && finish(); }

 private:
  bool control(int command, std::byte* tag) {
    return ssl_.EVP_CIPHER_CTX_ctrl(context_.get(), command, tag_bytes, tag) == 1;
  }
  bool finish() {
    unsigned char nothing = 0;
    int length = 0;
    return ssl_.EVP_CipherFinal_ex(context_.get(), &nothing, &length) == 1;
  }

  const OpenSsl& ssl_ = OpenSsl::get();
  OpenSsl::Owned<EVP_CIPHER_CTX> context_{ssl_.EVP_CIPHER_CTX_new(), ssl_.EVP_CIPHER_CTX_free};
  decltype(Header::nonce_prefix) nonce_prefix_;
};

}  // namespace

std::uint64_t encrypted_size(std::uint64_t plain_bytes) {
  return header_bytes + plain_bytes + segments_for(plain_bytes) * tag_bytes;
}

std::uint64_t decrypted_size(std::uint64_t stored_bytes) {
  const std::uint64_t segments = (stored_bytes + segment_bytes - 1) / segment_bytes;
  return stored_bytes - std::min(stored_bytes, header_bytes + segments * tag_bytes);
}

void encrypt_file(const EncryptionKey& key, std::span<const std::string_view> pieces,
                  const std::function<void(std::span<const std::byte>)>& write) {
  Header header{.fingerprint = key.fingerprint};
  std::ranges::copy(mark_of_encrypted_file, header.mark.begin());
  fill_from_kernel(header.salt);
  fill_from_kernel(header.nonce_prefix);
  SegmentCipher cipher{key, header, SegmentCipher::encrypting};

  std::uint64_t plain_bytes = 0;
  for (const std::string_view piece : pieces) plain_bytes += piece.size();
  const std::uint64_t segments = segments_for(plain_bytes);
  std::vector<std::byte> buffer(
      std::min<std::uint64_t>(segment_bytes, encrypted_size(plain_bytes)));
  std::memcpy(buffer.data(), &header, header_bytes);
  std::span<const std::byte> rest;
  for (std::uint64_t segment = 0; segment < segments; ++segment) {
    cipher.begin(segment, segment + 1 == segments);
    std::size_t filled = segment == 0 ? header_bytes : 0;
    while (filled < plain_segment_bytes && !(rest.empty() && pieces.empty())) {
      if (rest.empty()) {
        rest = std::as_bytes(std::span{pieces.front()});
        pieces = pieces.subspan(1);
      }
      const std::size_t bytes = std::min(rest.size(), plain_segment_bytes - filled);
      cipher.transform(rest.first(bytes), &buffer[filled]);
      rest = rest.subspan(bytes);
      filled += bytes;
    }
    cipher.write_tag(&buffer[filled]);
    write(std::span{buffer}.first(filled + tag_bytes));
  }
}

Decryption decrypt_file(const EncryptionKey& key, const StoredBytes& stored, std::uint64_t offset,
                        std::span<std::byte> room) {
  Header header;
  if (!stored.read(0, std::as_writable_bytes(std::span{&header, 1}))) return Decryption::altered;
  if (!std::ranges::equal(header.mark, mark_of_encrypted_file)) return Decryption::not_encrypted;
  if (header.fingerprint != key.fingerprint) return Decryption::other_key;
  const std::uint64_t plain_bytes = decrypted_size(stored.size);
  if (header.length != Header{}.length || encrypted_size(plain_bytes) != stored.size ||
      offset > plain_bytes || room.size() > plain_bytes - offset) {
    return Decryption::altered;
  }

  SegmentCipher cipher{key, header, SegmentCipher::decrypting};
  std::vector<std::byte> buffer(std::min<std::uint64_t>(segment_bytes, stored.size));
  // Places in the contents count the header too, as if it were their beginning.
  std::uint64_t place = header_bytes + offset;
  // An empty file has a tag too.
  for (bool is_empty = plain_bytes == 0; !room.empty() || std::exchange(is_empty, false);) {
    const std::uint64_t segment = place / plain_segment_bytes;
    const std::uint64_t start = segment * segment_bytes;
    const std::size_t end = std::min<std::uint64_t>(segment_bytes, stored.size - start) - tag_bytes;
    if (!stored.read(start, std::span{buffer}.first(end + tag_bytes))) return Decryption::altered;

    const std::size_t first = place % plain_segment_bytes;
    const std::size_t wanted = std::min(room.size(), end - first);
    const auto run = [&](std::size_t from, std::size_t to, std::byte* output) {
      cipher.transform(std::span{buffer}.subspan(from, to - from), output);
    };
    const std::size_t begin = segment == 0 ? header_bytes : 0;
    cipher.begin(segment, segment + 1 == segments_for(plain_bytes));
    run(begin, first, &buffer[begin]);
    run(first, first + wanted, room.data());
    run(first + wanted, end, &buffer[first + wanted]);
    if (!cipher.has_tag(&buffer[end])) return Decryption::altered;
    room = room.subspan(wanted);
    place += wanted;
  }
  return Decryption::done;
}

}  // namespace relay::os
