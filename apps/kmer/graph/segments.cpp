#include "graph/segments.hpp"

namespace kmer {
namespace {

/// A number takes seven bits of each byte, the lowest first. This bit says that more follow.
constexpr unsigned continues = 0x80;

void put_number(std::vector<char>& bytes, std::uint64_t number) {
  for (; number >= continues; number >>= 7) bytes.push_back(static_cast<char>(number | continues));
  bytes.push_back(static_cast<char>(number));
}

std::uint64_t take_number(std::string_view& rest) {
  std::uint64_t number = 0;
  for (int shift = 0;; shift += 7) {
    const auto byte = static_cast<std::uint8_t>(rest.front());
    rest.remove_prefix(1);
    number |= std::uint64_t{byte & ~continues} << shift;
    if (byte < continues) return number;
  }
}

}  // namespace

Segment::Segment(std::string_view bytes) {
  std::string_view rest = bytes;
  length_ = take_number(rest);
  occurrences_ = take_number(rest);
  quads_ = rest.substr(0, (length_ + 3) / 4);
  record_ = bytes.substr(0, bytes.size() - rest.size() + quads_.size());
}

void Segment::spell(std::string& text) const {
  text.resize(4 * quads_.size());
  char* next = text.data();
  for (const char quad : quads_) next = decode(Narrow{static_cast<std::uint8_t>(quad)}, 4, next);
  text.resize(length_);
}

void Segments::add(std::string_view bases, std::uint64_t occurrences) {
  std::vector<char>& records = begin_segment(bases.size());
  put_number(records, bases.size());
  put_number(records, occurrences);
  for (std::size_t at = 0; at < bases.size(); at += 4) {
    const std::string_view quad = bases.substr(at, 4);
    records.push_back(static_cast<char>(encode<Narrow>(quad) << 2 * (4 - quad.size())));
  }
}

void Segments::add(const Segment& segment) {
  std::vector<char>& records = begin_segment(segment.length());
  records.insert(records.end(), segment.record().begin(), segment.record().end());
}

std::vector<char>& Segments::begin_segment(std::size_t length) {
  if (size_ % block_size == 0) blocks_.emplace_back();
  Block& block = blocks_.back();
  block.starts.push_back(block.records.size());
  ++size_;
  kmers_ += length - k_ + 1;
  return block.records;
}

}  // namespace kmer
