#include "output/kff_file.hpp"

#include <algorithm>
#include <initializer_list>
#include <string>

namespace kmer {
namespace {

struct Variable {
  std::string_view name;
  std::uint64_t value = 0;
};

std::string big_endian(std::uint64_t number) {
  std::string bytes;
  for (int shift = 56; shift >= 0; shift -= 8) bytes += static_cast<char>(number >> shift);
  return bytes;
}

std::string section_of(std::initializer_list<Variable> variables) {
  std::string bytes = 'v' + big_endian(variables.size());
  for (const auto& [name, value] : variables) bytes += std::string{name} + '\0' + big_endian(value);
  return bytes;
}

}  // namespace

KffFile::KffFile(OutputFile& file, const Settings& settings) : file_(file), settings_(settings) {
  constexpr char codes_of_acgt = 0b00'01'10'11;
  constexpr char are_unique = 1;
  const char are_canonical = settings.strands == Strands::both ? 1 : 0;
  // The version comes first, and the length of a free text last.
  append(std::string{'K', 'F', 'F', 1, 0, codes_of_acgt, are_unique, are_canonical, 0, 0, 0, 0});
}

std::uint64_t KffFile::add_section(std::uint64_t records, int count_bytes) {
  if (count_bytes != count_bytes_) {
    count_bytes_ = count_bytes;
    most_count_bytes_ = std::max(most_count_bytes_, count_bytes);
    append_section(section_of({{"k", static_cast<std::uint64_t>(settings_.k)},
                               {"max", 1},
                               {"data_size", static_cast<std::uint64_t>(count_bytes)},
                               {"ordered", 1}}));
  }
  append_section('r' + big_endian(records));
  const std::uint64_t offset = end_;
  end_ += records * ((settings_.k + 3) / 4 + count_bytes);
  return offset;
}

void KffFile::finish() {
  // Without a section, no reader would know k.
  if (sections_.empty()) add_section(0, 1);
  const std::uint64_t index_offset = end_;
  const std::uint64_t index_end = end_ + 9 * (sections_.size() + 2) + 8;
  sections_.push_back({'v', index_end});
  std::string index = 'i' + big_endian(sections_.size());
  for (const auto& [type, offset] : sections_) index += type + big_endian(offset - index_end);
  append(index + big_endian(0));

  const auto footer = [&](std::uint64_t size) {
    return section_of({{"first_index", index_offset},
                       {"counter_size", static_cast<std::uint64_t>(most_count_bytes_)},
                       {"footer_size", size}});
  };
  append(footer(footer(0).size()) + "KFF");
}

void KffFile::append(std::string_view bytes) {
  file_.write_at(end_, bytes);
  end_ += bytes.size();
}

void KffFile::append_section(std::string_view bytes) {
  sections_.push_back({bytes.front(), end_});
  append(bytes);
}

}  // namespace kmer
