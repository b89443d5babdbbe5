// What a file of reads is, going by its content and never by its name.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "crew/attendant.hpp"
#include "reads/record_parser.hpp"

namespace relay::reads {

/// There may be more inputs than a process can have descriptors.
inline constexpr std::size_t most_held_inputs = 32;

enum class Origin : std::uint8_t { file, pipe, standard_input };

/// What every process knows of an input, even one that lacks it.
struct InputTraits {
  std::uint64_t bytes = 0;
  Packing packing = Packing::plain;
  Format format = Format::fasta;
  bool has_records = false;
  /// Of the size and the first and last few kilobytes: a quick way to notice most bad copies.
  std::uint64_t fingerprint = 0;
  /// What a process needs to read it, going by its start.
  std::uint64_t decoder_bytes = 0;

  bool is_plain() const { return packing == Packing::plain; }
  bool may_decoder_grow() const {
    return packing == Packing::libarchive || packing == Packing::sam;
  }
  /// Into Ranges.
  bool can_be_split() const { return packing == Packing::gzip || packing == Packing::bam; }
  bool holds_alignments() const {
    return packing == Packing::sam || packing == Packing::bam || packing == Packing::cram ||
           packing == Packing::bam_without_blocks;
  }
};

struct ReadOptions {
  /// For CRAM. It may be empty.
  std::string reference;
  /// For text in BGZF.
  bool may_lack_end_block = false;
};

struct InputFile : InputTraits {
  /// Its place among the inputs.
  std::size_t number = 0;
  /// Or "standard input".
  std::string path;
  ReadOptions options;
  Origin origin = Origin::file;
  std::shared_ptr<const PinnedContent> content;
  /// If it is there, the file can be read even after it has lost its name.
  std::shared_ptr<const File> held;
  /// The same in two processes only if they see one file, and not copies of it, or both lack it.
  std::uint64_t identity = 0;

  const InputTraits& traits() const { return *this; }
  bool is_here() const { return content != nullptr; }
  /// From now on this process lacks it.
  void disown() {
    content.reset();
    held.reset();
    identity = 0;
  }
  /// Throws if the file holds no reads in a known format. An empty file has no records.
  void examine(File file, bool holds_it_open);
  /// This and every read throw if the file is no longer the one that was examined.
  File open() const;
};

/// Examines it, unless it is a pipe or this host lacks it.
InputFile find_input(const std::string& path, const ReadOptions& options, bool holds_it_open);

/// Only the source of BAM stops at `end`. The attendant attends while CRAM's reference is read.
std::unique_ptr<ByteSource> open_source(const InputFile& input, const File& file,
                                        const Entry& entry, const std::optional<Entry>& end = {},
                                        crew::Attendant* attendant = nullptr);

/// The file's bytes, unpacked if they are packed.
std::unique_ptr<ByteSource> open_whole_text(const File& file, const ReadOptions& options);

}  // namespace relay::reads
