#include "reads/reference_files.hpp"

#include <fmt/format.h>
#include <htslib/hts.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <cstdlib>
#include <filesystem>
#include <new>
#include <random>
#include <span>
#include <string_view>
#include <vector>

#include "reads/byte_source.hpp"
#include "reads/refusals.hpp"

namespace relay::reads {
namespace {

constexpr hts_pos_t piece_bytes = 1 << 16;

class Digester {
 public:
  Digester() {
    if (!context_) throw std::bad_alloc{};
  }

  /// As SAM defines it: in upper case, and without blanks.
  void add(std::span<char> letters) {
    std::size_t kept = 0;
    for (const char letter : letters) {
      if (letter < '!' || letter > '~') continue;
      letters[kept++] =
          letter >= 'a' && letter <= 'z' ? static_cast<char>(letter - 'a' + 'A') : letter;
    }
    hts_md5_update(context_.get(), letters.data(), kept);
    bases_ += kept;
  }

  SequenceDigest finish() {
    std::array<unsigned char, 16> digest{};
    std::array<char, 2 * digest.size() + 1> text{};
    hts_md5_final(digest.data(), context_.get());
    hts_md5_hex(text.data(), digest.data());
    return {bases_, text.data()};
  }

 private:
  std::unique_ptr<hts_md5_context, void (*)(hts_md5_context*)> context_{hts_md5_init(),
                                                                        hts_md5_destroy};
  std::uint64_t bases_ = 0;
};

bool is_readable(const std::string& path) {
  std::error_code error;
  return std::filesystem::is_regular_file(path, error) && ::access(path.c_str(), R_OK) == 0;
}

/// In a pattern, %2s stands for the next two digits and %s for the rest. Any that are left over are
/// the name of a file in that folder.
std::string expand(std::string_view pattern, std::string_view md5) {
  std::string path;
  const char* const end = pattern.data() + pattern.size();
  for (const char* at = pattern.data(); at < end; ++at) {
    std::size_t digits = md5.size();
    const char* const letter = std::from_chars(at + 1, end, digits).ptr;
    if (*at != '%' || letter == end || *letter != 's') {
      path += *at;
      continue;
    }
    path += md5.substr(0, digits);
    md5.remove_prefix(std::min(digits, md5.size()));
    at = letter;
  }
  return md5.empty() ? path : (std::filesystem::path{path} / md5).string();
}

/// Colons divide REF_PATH, and two stand for one.
std::vector<std::string> search_patterns() {
  const auto value_of = [](const char* name) {
    const char* const value = std::getenv(name);
    return std::string{value != nullptr ? value : ""};
  };
  std::vector<std::string> patterns{value_of("REF_CACHE"), ""};
  const std::string list = value_of("REF_PATH");
  for (std::size_t at = 0; at < list.size(); ++at) {
    if (list[at] == ':' && list[at + 1] != ':') {
      patterns.emplace_back();
      continue;
    }
    patterns.back() += list[at];
    if (list[at] == ':') ++at;
  }
  if (has_search_path()) patterns.emplace_back(".");
  return patterns;
}

}  // namespace

void IndexedFasta::index_if_needed(const std::string& path) {
  if (!is_readable(path) || is_readable(path + ".fai")) return;
  const std::string draft = fmt::format("{}.{}.{:x}", path, ::getpid(), std::random_device{}());
  errno = 0;
  const bool is_built =
      fai_build3(path.c_str(), (draft + ".fai").c_str(), (draft + ".gzi").c_str()) == 0;
  const int error = is_built ? 0 : errno;
  // Only FASTA from bgzip has a .gzi. Whoever finds the .fai must find that too.
  for (const char* const ending : {".gzi", ".fai"}) {
    if (is_built && !is_readable(path + ".fai")) {
      std::error_code told_by_opening;
      std::filesystem::rename(draft + ending, path + ending, told_by_opening);
    }
    ::unlink((draft + ending).c_str());
  }
  errno = error;
  throw_if_refused(path);
}

std::optional<IndexedFasta> IndexedFasta::open(const std::string& path) {
  if (!is_readable(path)) return std::nullopt;
  errno = 0;
  if (faidx_t* const index = fai_load3(path.c_str(), nullptr, nullptr, /*flags=*/0))
    return IndexedFasta{path, index};
  throw_if_refused(path);
  return std::nullopt;
}

bool IndexedFasta::has(const std::string& name) const {
  // htslib looks further for one that is empty.
  return faidx_has_seq(index_.get(), name.c_str()) != 0 &&
         faidx_seq_len(index_.get(), name.c_str()) != 0;
}

SequenceDigest IndexedFasta::digest_of(const std::string& name) const {
  Digester digester;
  const hts_pos_t length = faidx_seq_len(index_.get(), name.c_str());
  for (hts_pos_t first = 0; first < length; first += piece_bytes) {
    hts_pos_t bytes = 0;
    errno = 0;
    const std::unique_ptr<char, void (*)(void*)> piece{
        faidx_fetch_seq64(index_.get(), name.c_str(), first, first + piece_bytes - 1, &bytes),
        std::free};
    if (!piece) throw_if_refused(path());
    if (!piece) break;
    digester.add({piece.get(), static_cast<std::size_t>(bytes)});
  }
  return digester.finish();
}

bool has_search_path() {
  const char* const list = std::getenv("REF_PATH");
  return list != nullptr && *list != '\0';
}

std::optional<std::string> find_file_by_md5(const std::string& md5) {
  if (md5.empty()) return std::nullopt;
  for (const std::string& pattern : search_patterns()) {
    if (std::string path = expand(pattern, md5); !pattern.empty() && is_readable(path)) return path;
  }
  return std::nullopt;
}

SequenceDigest digest_of_bare_sequence(const std::string& path) {
  const File file = File::open_to_read(path);
  PlainSource source{file, 0};
  std::vector<char> piece(piece_bytes);
  Digester digester;
  while (const std::size_t bytes = source.read(piece)) digester.add({piece.data(), bytes});
  return digester.finish();
}

}  // namespace relay::reads
