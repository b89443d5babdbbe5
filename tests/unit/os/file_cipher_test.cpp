// An encrypted file opens only whole and with its key, and gives nothing away.
#include "os/file_cipher.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <set>
#include <string>

#include "os/scratch_file.hpp"
#include "os/text.hpp"

namespace relay::os {
namespace {

namespace fs = std::filesystem;
using enum Decryption;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::size_t segment_bytes = 64 << 10;
constexpr std::size_t in_first_segment = segment_bytes - 56 - 16;
constexpr std::string_view key_text = "0123456789abcdef0123456789abcdef";

std::string notes(std::size_t bytes) {
  std::string text;
  while (text.size() < bytes) text += concat("PATIENT-", text.size(), ' ');
  return text.substr(0, bytes);
}

std::string encrypted(std::string_view plain) {
  const std::vector pieces{plain.substr(0, plain.size() / 3), std::string_view{},
                           plain.substr(plain.size() / 3)};
  std::string stored;
  encrypt_file(EncryptionKey::from_text(key_text), pieces, [&](std::span<const std::byte> part) {
    stored.append(reinterpret_cast<const char*>(part.data()), part.size());
  });
  return stored;
}

Decryption decrypt(const std::string& stored, std::size_t offset, std::string& room,
                   std::string_view key = key_text) {
  const auto read = [&](std::uint64_t start, std::span<std::byte> part) {
    if (start + part.size() > stored.size()) return false;
    std::memcpy(part.data(), &stored[start], part.size());
    return true;
  };
  return decrypt_file(EncryptionKey::from_text(key), {stored.size(), read}, offset,
                      std::as_writable_bytes(std::span{room}));
}

Decryption decrypt_all(const std::string& stored, std::string_view key = key_text) {
  std::string room(decrypted_size(stored.size()), '\0');
  return decrypt(stored, 0, room, key);
}

TEST(FileCipher, AnyPartOfAFileOfAnySizeComesBack) {
  for (const std::size_t size : {std::size_t{0}, std::size_t{1}, in_first_segment - 1,
                                 in_first_segment, in_first_segment + 1, 3 * segment_bytes}) {
    const std::string plain = notes(size);
    const std::string stored = encrypted(plain);
    EXPECT_EQ(stored.size(), encrypted_size(size));
    EXPECT_EQ(decrypted_size(stored.size()), size);
    EXPECT_EQ(stored.find("PATIENT"), std::string::npos);
    for (const std::size_t offset : {std::size_t{0}, size / 3, std::min(size, in_first_segment)}) {
      for (const std::size_t bytes : {size - offset, (size - offset) / 2}) {
        std::string room(bytes, '\0');
        ASSERT_EQ(decrypt(stored, offset, room), done);
        EXPECT_TRUE(room == plain.substr(offset, bytes)) << size << " from " << offset;
      }
    }
  }
}

/// It was made by another program, from Tink's description. Stored data must always open.
TEST(FileCipher, OpensAKeptFile) {
  constexpr std::string_view digits =
      "52454c4159454e317067e1acc809a8d528000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c"
      "1d1e1f7072656669783750b60e2fb3b8747eaf03300cd248c86a7aa1edfbd42195bda0ecab6b4b3232868f06584"
      "6";
  std::string stored;
  for (std::size_t at = 0; at < digits.size(); at += 2)
    stored += static_cast<char>(std::stoi(std::string{digits.substr(at, 2)}, nullptr, 16));
  std::string room(decrypted_size(stored.size()), '\0');
  ASSERT_EQ(decrypt(stored, 0, room), done);
  EXPECT_EQ(room, "PATIENT-0001 GATTACA");
}

TEST(FileCipher, TheSameContentsNeverGetTheSameKeyStream) {
  const std::string zeros(2 * segment_bytes, '\0');
  std::set<std::string> streams;
  for (int file = 0; file < 50; ++file) {
    const std::string stored = encrypted(zeros);
    streams.insert({stored.substr(56, 16), stored.substr(segment_bytes, 16)});
  }
  EXPECT_EQ(streams.size(), 100);
}

TEST(FileCipher, TellsAnotherKeyFromAPlainFile) {
  EXPECT_EQ(decrypt_all(encrypted(notes(100)), "another key"), other_key);
  EXPECT_EQ(decrypt_all(notes(100)), not_encrypted);
}

TEST(FileCipher, NotEvenAnEmptyFileCanBeAltered) {
  const std::string stored = encrypted("");
  for (std::size_t at = 0; at < stored.size(); ++at) {
    std::string other = stored;
    other[at] ^= 1;
    EXPECT_NE(decrypt_all(other), done) << at;
  }
}

TEST(FileCipher, NoByteCanBeAltered) {
  const std::string stored = encrypted(notes(100));
  for (std::size_t at = 0; at < stored.size(); ++at) {
    std::string changed = stored;
    changed[at] ^= 1;
    EXPECT_NE(decrypt_all(changed), done) << at;
  }
}

TEST(FileCipher, NoSegmentCanBeDroppedMovedOrTakenFromAnotherFile) {
  const std::string plain = notes(3 * segment_bytes);
  const std::string stored = encrypted(plain);
  const auto part = [](const std::string& file, std::size_t segment) {
    return file.substr(segment * segment_bytes, segment_bytes);
  };
  EXPECT_EQ(decrypt_all(stored.substr(0, 3 * segment_bytes)), altered);
  EXPECT_EQ(decrypt_all(stored.substr(0, 3 * segment_bytes + 5)), altered);
  EXPECT_EQ(decrypt_all(stored + "more"), altered);
  EXPECT_EQ(decrypt_all(part(stored, 0) + part(stored, 2) + part(stored, 1) + part(stored, 3)),
            altered);
  EXPECT_EQ(
      decrypt_all(part(stored, 0) + part(encrypted(plain), 1) + stored.substr(2 * segment_bytes)),
      altered);
}

class KeyFile : public testing::Test {
 protected:
  ~KeyFile() override { fs::remove(path); }

  const fs::path& saved_as(const std::string& text) {
    std::ofstream{path} << text;
    fs::permissions(path, fs::perms::owner_read | fs::perms::owner_write);
    return path;
  }

  void expect_refusal(const fs::path& file, const char* words) {
    EXPECT_THAT([&] { EncryptionKey::read(file); }, ThrowsMessage<MisuseError>(HasSubstr(words)));
  }

  fs::path path = fs::temp_directory_path() / concat("relay-key-", ::getpid());
};

TEST_F(KeyFile, GivesTheSameKeyHoweverAnEditorSavedIt) {
  for (const std::string& text :
       {concat(key_text), concat(key_text, "\n"), concat("\xef\xbb\xbf", key_text, " \r\n\r\n")}) {
    EXPECT_EQ(EncryptionKey::read(saved_as(text)).for_files,
              EncryptionKey::from_text(key_text).for_files);
  }
}

TEST_F(KeyFile, IsRefusedIfItIsMissingShortHugeOrOpen) {
  expect_refusal(path, "No such file");
  expect_refusal("/dev/zero", "must be a plain file");
  expect_refusal(saved_as(""), "must have from 32");
  expect_refusal(saved_as(concat("password", std::string(40, '\n'))), "must have from 32");
  expect_refusal(saved_as(notes(5000)), "to 4096");
  fs::permissions(saved_as(concat(key_text)), fs::perms::group_read, fs::perm_options::add);
  expect_refusal(path, "open to other users");
}

/// Returns what went wrong, if anything.
std::string try_a_scratch_file(const fs::path& place) {
  ScratchFile file{Descriptor{::open(place.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)}};
  const std::string plain = notes(3 * segment_bytes);
  const auto first = file.try_append(std::as_bytes(std::span{plain}));
  const auto second = file.try_append(std::as_bytes(std::span{plain}));
  if (!first || !second) return "";  // The disk is over half full.
  if (concat(std::ifstream{place}.rdbuf()).find("PATIENT") != std::string::npos) return "legible";
  std::string room(plain.size(), '\0');
  file.take(*first, std::as_writable_bytes(std::span{room}));
  if (room != plain) return "wrong";
  std::fstream{place}.seekp(static_cast<std::streamoff>(*second + 1000)) << "damage";
  try {
    file.take(*second, std::as_writable_bytes(std::span{room}));
  } catch (const Error&) {
    return "";
  }
  return "believed";
}

/// In a child, since a process keeps its key.
TEST_F(KeyFile, EncryptsScratchFiles) {
  const fs::path place = concat(saved_as(concat(key_text)).string(), "-scratch");
  const auto child = [&] {
    ::setenv(key_file_variable, path.c_str(), 1);
    const std::string trouble = try_a_scratch_file(place);
    std::cerr << trouble;
    ::_exit(trouble.empty() ? 0 : 1);
  };
  EXPECT_EXIT(child(), testing::ExitedWithCode(0), "");
  fs::remove(place);
}

}  // namespace
}  // namespace relay::os
