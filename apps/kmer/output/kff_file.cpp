#include "output/kff_file.hpp"

#include <bit>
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

int kff_count_bytes(const Settings& settings) {
  if (settings.max_count == no_max_count) return sizeof(std::uint32_t);
  return static_cast<int>(std::bit_width(settings.max_count) + 7) / 8;
}

KffFile::KffFile(OutputFile& file, const Settings& settings) : file_(file), settings_(settings) {
  constexpr char codes_of_acgt = 0b00'01'10'11;
  constexpr char are_unique = 1;
  const char are_canonical = settings.strands == Strands::both ? 1 : 0;
  // The version comes first, and the length of a free text last.
  append(std::string{'K', 'F', 'F', 1, 0, codes_of_acgt, are_unique, are_canonical, 0, 0, 0, 0});
  append_section(section_of({{"k", static_cast<std::uint64_t>(settings.k)},
                             {"max", 1},
                             {"data_size", static_cast<std::uint64_t>(kff_count_bytes(settings))},
                             {"ordered", 1}}));
}

std::uint64_t KffFile::add_section(std::uint64_t records) {
  append_section('r' + big_endian(records));
  const std::uint64_t offset = end_;
  end_ += records * ((settings_.k + 3) / 4 + kff_count_bytes(settings_));
  file_.expect(offset, end_ - offset);
  return offset;
}

void KffFile::finish() {
  // Without a section of k-mers, kmc_tools would not know k.
  if (sections_.size() == 1) add_section(0);
  const std::uint64_t index_offset = end_;
  const std::uint64_t index_end = end_ + 9 * (sections_.size() + 2) + 8;
  sections_.push_back({'v', index_end});
  std::string index = 'i' + big_endian(sections_.size());
  for (const auto& [type, offset] : sections_) index += type + big_endian(offset - index_end);
  append(index + big_endian(0));

  const auto footer = [&](std::uint64_t size) {
    return section_of({{"first_index", index_offset},
                       {"counter_size", static_cast<std::uint64_t>(kff_count_bytes(settings_))},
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
