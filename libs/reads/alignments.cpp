#include "reads/alignments.hpp"

#include <fcntl.h>
#include <htslib/hts_log.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <new>
#include <string_view>
#include <utility>

#include "reads/alignment_records.hpp"
#include "reads/hts_file.hpp"

namespace relay::reads {
namespace {

class Alignments : public ByteSource {
 public:
  explicit Alignments(std::unique_ptr<AlignmentRecords> records) : records_(std::move(records)) {
    if (!record_) throw std::bad_alloc{};
  }

  /// One record at most, so that whoever counts them knows which is the bad one.
  std::size_t read(std::span<char> room) override {
    if (unread_.empty()) {
      if (!next_primary_record()) return 0;
      spell_record();
    }
    const std::size_t bytes = unread_.copy(room.data(), room.size());
    unread_.remove_prefix(bytes);
    return bytes;
  }

  std::uint64_t file_offset() const override { return records_->file_offset(); }
  std::uint64_t grown_bytes() const override { return records_->grown_bytes(); }

  /// The next record's, in place of read().
  std::optional<std::string_view> next_bases() {
    if (!next_primary_record()) return std::nullopt;
    spell_record();
    return unread_.substr(unread_.find('\n') + 1);
  }

 private:
  bool next_primary_record() {
    while (!has_ended_) {
      has_ended_ = !records_->read(*record_);
      if ((record_->core.flag & (BAM_FSECONDARY | BAM_FSUPPLEMENTARY)) == 0) break;
    }
    return !has_ended_;
  }

  void spell_record() {
    constexpr std::string_view complements = "=TGKCYSBAWRDMHVN";
    const std::uint8_t* const codes = bam_get_seq(record_.get());
    const int length = record_->core.l_qseq;
    text_.assign(1, '>').append(bam_get_qname(record_.get())).append(length + 2, '\n');
    char* const letters = &text_[text_.size() - 1 - length];
    if (bam_is_rev(record_.get())) {
      for (int at = 0; at < length; ++at)
        letters[length - 1 - at] = complements[bam_seqi(codes, at)];
    } else {
      for (int at = 0; at < length; ++at) letters[at] = seq_nt16_str[bam_seqi(codes, at)];
    }
    if (std::string_view{letters}.find('=') != std::string_view::npos) {
      throw Malformed(
          "the alignment that follows has '=' in place of the reference's bases, as `samtools "
          "calmd "
          "-e` writes it. Give the file that has the bases themselves");
    }
    unread_ = text_;
  }

  std::unique_ptr<AlignmentRecords> records_;
  std::unique_ptr<bam1_t, void (*)(bam1_t*)> record_{bam_init1(), bam_destroy1};
  std::string text_;
  std::string_view unread_;
  bool has_ended_ = false;
};

/// BAM and CRAM have no code for U, and htslib 1.16 stores an N in its place.
bool has_n_in_place_of_t(Alignments reads) {
  constexpr std::size_t bases_to_look_at = 1'000'000;
  std::string bases{reads.next_bases().value_or("")};
  const auto has = [&](char letter) { return bases.find(letter) != std::string::npos; };
  if (has('T')) return false;
  try {
    while (bases.size() < bases_to_look_at) {
      const std::optional<std::string_view> read = reads.next_bases();
      if (!read) break;
      bases += *read;
    }
  } catch (const Malformed&) {
    // The reading itself reports that, with the record's number.
    return false;
  }
  return !has('T') && std::ranges::all_of(std::string_view{"ACGN"}, has);
}

htsFormat format_of(const RawFile& raw) {
  hts_set_log_level(HTS_LOG_OFF);
  htsFormat format{};
  errno = 0;
  const bool is_detected = hts_detect_format(raw.get(), &format) == 0;
  if (!is_detected || format.format == unknown_format) throw_if_refused("a file of reads");
  return is_detected ? format : htsFormat{};
}

/// Through a pipe, since htslib would load all its plug-ins to read from memory.
RawFile open_start_of(std::string_view text) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) throw_file_error("create", "a pipe");
  const File writing_end{ends[1], "a pipe"};
  RawFile raw{hdopen(ends[0], "r"), hclose_abruptly};
  if (!raw) throw std::bad_alloc{};
  text = text.substr(0, PIPE_BUF);
  if (::write(ends[1], text.data(), text.size()) < 0) throw_file_error("write", "a pipe");
  return raw;
}

/// Up to the start of its CIGAR. htslib wants to see more columns than a long one leaves in sight.
/// A line that starts with '>' or '@' may be the header of FASTA or FASTQ.
bool begins_with_an_alignment(std::string_view text) {
  if (text.starts_with('>') || text.starts_with('@')) return false;
  const auto take_column = [&](char lowest, char highest, std::string_view endings) {
    const auto* const end = std::ranges::find_if(
        text, [&](char letter) { return letter < lowest || letter > highest; });
    if (end == text.begin() || end == text.end()) return false;
    text = {end + 1, text.end()};
    return endings.find(*end) != std::string_view::npos;
  };
  const auto take_name = [&] { return take_column('!', '~', "\t"); };
  const auto take_number = [&] { return take_column('0', '9', "\t"); };
  return take_name() && take_number() && take_name() && take_number() && take_number() &&
         take_column('0', '9', "MIDNSHP=X");
}

}  // namespace

std::optional<Packing> packing_of_binary_alignments(const File& file) {
  // htslib sees what is inside xz, but can't read it.
  constexpr char first_byte_of_xz = '\xfd';
  if (char first = 0; file.read_at(0, {&first, 1}) == 1 && first == first_byte_of_xz)
    return std::nullopt;
  const htsFormat format = format_of(open_raw(file));
  if (format.format == bam) {
    return format.compression == bgzf ? Packing::bam : Packing::bam_without_blocks;
  }
  if (format.format == cram) return Packing::cram;
  return std::nullopt;
}

bool is_sam(std::string_view start_of_text) {
  const std::string_view text = without_byte_order_mark(start_of_text);
  const htsFormat format = format_of(open_start_of(text));
  return (format.format == sam && format.compression == no_compression) ||
         begins_with_an_alignment(text);
}

std::unique_ptr<ByteSource> open_alignments(const InputFile& input, const File& file,
                                            const Entry& begin, const std::optional<Entry>& end,
                                            crew::Attendant* attendant) {
  const auto open_records = [&] {
    if (input.packing == Packing::sam)
      return open_sam_records(open_whole_text(file, input.options));
    return open_binary_records(file, input.options.reference, begin, end, attendant);
  };
  if (begin.bit == 0 && has_n_in_place_of_t(Alignments{open_records()})) {
    throw Malformed(
        "the reads have A, C, G and N but no T, as if each U of RNA had been stored as N. Give the "
        "FASTQ or SAM that has the Us, or the output of `samtools fasta` to count these as they "
        "are");
  }
  return std::make_unique<Alignments>(open_records());
}

}  // namespace relay::reads
