#include "output/names.hpp"

#include <algorithm>
#include <array>
#include <cctype>

namespace kmer {
namespace {

constexpr std::string_view gzip_ending = ".gz";

/// Formats that someone may expect of a k-mer counter, and that no output has.
constexpr auto other_endings = std::to_array<std::string_view>(
    {// Compressed files and archives. This .gz is a second one.
     ".7z", ".bgz", ".bgzf", ".br", ".bz", ".bz2", ".gz", ".gzip", ".lz", ".lz4", ".lzma", ".lzo",
     ".rar", ".sz", ".tar", ".tbz2", ".tgz", ".txz", ".xz", ".z", ".zip", ".zst", ".zstd",
     // The databases of other counters.
     ".ctx", ".jf", ".kmc", ".kmc_pre", ".kmc_suf", ".ktab", ".meryl", ".yak",
     // Sequences and graphs.
     ".2bit", ".bam", ".bed", ".cram", ".dot", ".fastg", ".fastq", ".fq", ".gfa2", ".sam", ".vcf",
     // Tables.
     ".arrow", ".csv", ".feather", ".h5", ".hdf5", ".json", ".jsonl", ".npy", ".npz", ".parquet",
     ".pkl", ".rds", ".sqlite", ".tsv", ".xls", ".xlsx", ".xml", ".yaml", ".yml",
     // Pictures and pages.
     ".bmp", ".eps", ".gif", ".htm", ".html", ".jpeg", ".jpg", ".pdf", ".png", ".ps", ".svgz",
     ".tif", ".tiff", ".webp"});

std::string last_ending_of(std::string_view name) {
  const std::size_t dot = name.find_last_of("./");
  if (dot == std::string_view::npos || name[dot] != '.') return {};
  std::string ending{name.substr(dot)};
  for (char& letter : ending) {
    letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  }
  return ending;
}

}  // namespace

bool names_gzip(std::string_view name) {
  return last_ending_of(name) == gzip_ending;
}

std::string format_ending_of(std::string_view name) {
  if (names_gzip(name)) name.remove_suffix(gzip_ending.size());
  return last_ending_of(name);
}

std::optional<Content> content_named_by(std::string_view name) {
  const std::string ending = format_ending_of(name);
  if (ending == ".txt") return Content::table;
  if (ending == ".kff") return names_gzip(name) ? Content::other : Content::kff;
  if (ending == ".svg") return Content::svg;
  if (ending == ".fa" || ending == ".fasta" || ending == ".fna") return Content::fasta;
  if (ending == ".gfa") return Content::gfa;
  if (std::ranges::count(other_endings, ending) > 0) return Content::other;
  return std::nullopt;
}

}  // namespace kmer
