#include "output/protection.hpp"

#include <fmt/format.h>
#include <zlib.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <memory>
#include <optional>
#include <regex>
#include <stdexcept>
#include <string_view>

#include "libraries.hpp"
#include "reads/alignments.hpp"
#include "reads/file.hpp"
#include "reads/host.hpp"

namespace kmer {
namespace {

constexpr std::size_t head_bytes = 4096;

/// gzip (and so BAM), bzip2, xz, zstd, CRAM and SRA.
constexpr std::array<std::string_view, 6> packed_beginnings{
    "\x1f\x8b", "BZh", "\xfd\x37zXZ", "\x28\xb5\x2f\xfd", "CRAM", "NCBI.sra"};

std::string head_of(const std::string& path) {
  std::string head(head_bytes, '\0');
  head.resize(File::open_to_read(path).read_at(0, head));
  return head;
}

/// Nothing if it is damaged. A file that is not gzipped is read as it is.
std::optional<std::string> unpacked_head_of(const std::string& path) {
  const std::unique_ptr<gzFile_s, int (*)(gzFile)> file{::gzopen(path.c_str(), "rbe"), ::gzclose};
  if (!file) return std::nullopt;
  std::string head(head_bytes, '\0');
  const int size = ::gzread(file.get(), head.data(), head_bytes);
  int error = Z_OK;
  ::gzerror(file.get(), &error);
  if (size < 0 || error != Z_OK) return std::nullopt;
  head.resize(size);
  return head;
}

/// All but KFF is text, once it is unpacked. There are too many ways to compress to know each by
/// its beginning.
bool is_never_in_text(unsigned char byte) {
  return byte < ' ' && (byte < '\t' || byte > '\r') && byte != '\033';
}

/// More lenient than the reader of the input, since damaged reads are worth keeping too.
bool looks_like_reads(std::string_view head) {
  const auto begins_with = [head](std::string_view bytes) { return head.starts_with(bytes); };
  if (std::ranges::any_of(packed_beginnings, begins_with)) return true;
  if (std::ranges::any_of(head, is_never_in_text)) return true;
  if constexpr (has_htslib) {
    if (is_sam(head)) return true;
  }
  constexpr std::string_view blanks_and_byte_order_mark = " \t\r\n\xef\xbb\xbf";
  const std::size_t first = head.find_first_not_of(blanks_and_byte_order_mark);
  return first != std::string_view::npos && (head[first] == '>' || head[first] == '@');
}

/// The header is that of graph_text.cpp.
bool looks_like_unitigs(const std::string& head) {
  const std::regex header{R"(>\d+ LN:i:\d+ KC:i:\d+ km:f:)"};
  return std::regex_search(head, header, std::regex_constants::match_continuous);
}

}  // namespace

bool is_protected(const std::string& path, Protection protection) {
  std::error_code unreachable;
  if (!protection.is_on || !std::filesystem::is_regular_file(path, unreachable)) return false;
  std::string head = head_of(path);
  if (protection.looks_inside_gzip) head = unpacked_head_of(path).value_or(head);
  if (protection.allows_unitigs && looks_like_unitigs(head)) return false;
  if (protection.allows_kff && head.starts_with("KFF")) return false;
  return looks_like_reads(head);
}

void refuse_if_protected(const std::string& path, const std::string& name, Protection protection) {
  if (!is_protected(path, protection)) return;
  throw std::runtime_error(
      fmt::format("{} on {} looks like reads, and an output would replace it. Is the output's name "
                  "missing? If not, give --force",
                  name, host_name()));
}

}  // namespace kmer
