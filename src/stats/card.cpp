#include "stats/card.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>

#include "os/mapping.hpp"
#include "os/text.hpp"

namespace relay::insight {
namespace {

constexpr const char* file_name = "relay-card";
constexpr std::size_t max_card_bytes = 4096;

/// A stranger can hand a card to a set-user-ID program, whose process is then another user's.
bool is_planted(const os::Descriptor& file, const std::filesystem::path& process) {
  struct stat of_file {};
  struct stat of_process {};
  if (::fstat(file.number(), &of_file) != 0 || ::stat(process.c_str(), &of_process) != 0) {
    return true;
  }
  return of_file.st_uid != 0 && of_file.st_uid != of_process.st_uid;
}

std::optional<Card> read_card(const std::filesystem::path& path,
                              const std::filesystem::path& process) {
  // The number may have gone to a pipe or a terminal since its link was read.
  const os::Descriptor file{::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY)};
  if (is_planted(file, process)) return std::nullopt;
  std::array<std::byte, max_card_bytes> bytes{};
  const ssize_t count = ::pread(file.number(), bytes.data(), bytes.size(), 0);
  if (count < 0) return std::nullopt;
  return decode_card(std::span{bytes}.first(static_cast<std::size_t>(count)));
}

}  // namespace

wire::Bytes encode_card(const Card& card) {
  wire::Bytes bytes = wire::encode(card.member);
  // A card without an encryption key has zeros.
  for (const auto& key :
       {card.secret.encryption_key().value_or(Secret::Digest{}), card.secret.key()})
    bytes.insert(bytes.begin(), key.begin(), key.end());
  return bytes;
}

std::optional<Card> decode_card(std::span<const std::byte> bytes) {
  std::array<Secret::Digest, 2> keys{};
  if (bytes.size() < sizeof keys) return std::nullopt;
  std::memcpy(keys.data(), bytes.data(), sizeof keys);
  auto member = wire::decode<Member>(bytes.subspan(sizeof keys));
  if (!member) return std::nullopt;
  const auto& [key, encryption_key] = keys;
  return Card{encryption_key == Secret::Digest{} ? Secret::with_key(key)
                                                 : Secret::with_key(key, encryption_key),
              std::move(*member)};
}

os::Descriptor post_card(const Card& card) {
  const wire::Bytes bytes = encode_card(card);
  os::Descriptor file = os::make_shared_memory(bytes.size(), file_name);
  file.withhold_from_children();
  if (::fchmod(file.number(), S_IRUSR) != 0 ||
      ::write(file.number(), bytes.data(), bytes.size()) != std::ssize(bytes)) {
    os::throw_system_error("post a card");
  }
  return file;
}

std::vector<Card> read_cards_of(int process_id) {
  namespace fs = std::filesystem;
  const std::string wanted = concat("/memfd:", file_name, " (deleted)");
  const fs::path process = concat("/proc/", process_id);
  std::vector<Card> cards;
  // The process may close descriptors, or end, at any moment.
  std::error_code error;
  for (fs::directory_iterator entry{process / "fd", error}; entry != fs::directory_iterator{};
       entry.increment(error)) {
    if (fs::read_symlink(entry->path(), error) != wanted) continue;
    if (auto card = read_card(entry->path(), process)) cards.push_back(std::move(*card));
  }
  return cards;
}

std::string job_name(const Secret& secret) {
  constexpr std::size_t digits = 12;
  return secret.fingerprint().substr(0, digits);
}

}  // namespace relay::insight
