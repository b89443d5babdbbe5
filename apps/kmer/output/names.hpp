// What the name of an output says about its content. A name is never given other content.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace kmer {

/// `table` is the lines of a dump or a histogram.
enum class Content : std::uint8_t { table, kff, svg, fasta, gfa, other };

inline bool names_standard_output(std::string_view name) {
  return name == "-";
}

bool names_gzip(std::string_view name);

/// The last ending, apart from one .gz, in lower case. It is empty if there is none.
std::string format_ending_of(std::string_view name);

/// Nothing for a name such as reads.histo or sample.k31, which is that of no format.
std::optional<Content> content_named_by(std::string_view name);

}  // namespace kmer
