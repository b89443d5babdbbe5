#include "input/alignments.hpp"

#include <htslib/bgzf.h>
#include <htslib/hfile.h>
#include <htslib/hts_log.h>
#include <htslib/sam.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <new>
#include <string_view>

#include "input/hts_file.hpp"

namespace kmer {
namespace {

void replace_uracil(std::span<char> sam_line) {
  constexpr int fields_before_bases = 9;
  int field = 0;
  for (char& letter : sam_line) {
    if (letter == '\t' && ++field > fields_before_bases) return;
    if (field == fields_before_bases && (letter == 'U' || letter == 'u')) letter = 'T';
  }
}

class Alignments : public ByteSource {
 public:
  Alignments(const File& file, const std::string& reference, const Entry& begin,
             const std::optional<Entry>& end)
      : file_(file), proof_(file, begin.byte()) {
    hts_set_log_level(HTS_LOG_OFF);
    // Without this, htslib would fetch a reference that it can't find from a public server.
    const char* const search_path = std::getenv("REF_PATH");
    if (search_path == nullptr || *search_path == '\0') ::setenv("REF_PATH", ".", /*replace=*/1);

    RawFile raw = open_raw(file);
    stream_.reset(hts_hopen(raw.get(), "input", "r"));
    if (!stream_) throw Malformed("its header is damaged or truncated");
    raw_ = raw.release();
    if (!record_) throw std::bad_alloc{};
    if (hts_check_EOF(stream_.get()) == 0) {
      throw Malformed("it lacks its end block, so the file is truncated");
    }
    if (is_cram()) prepare_cram(reference);
    header_.reset(sam_hdr_read(stream_.get()));
    if (!header_) throw Malformed("its header is damaged or truncated");
    if ((begin.bit > 0 || end) && hts_get_format(stream_.get())->format != bam)
      throw_changed(file.name());
    if (begin.bit > 0 && bgzf_seek(stream_->fp.bgzf, virtual_offset_of(begin), SEEK_SET) < 0)
      throw_changed(file.name());
    if (end) end_ = virtual_offset_of(*end);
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

  std::uint64_t file_offset() const override { return htell(raw_); }

  /// The next record's, in place of read().
  std::optional<std::string_view> next_bases() {
    if (!next_primary_record()) return std::nullopt;
    spell_record();
    return unread_.substr(unread_.find('\n') + 1);
  }

 private:
  bool is_cram() const { return hts_get_format(stream_.get())->format == cram; }

  void prepare_cram(const std::string& reference) {
    hts_set_opt(stream_.get(), CRAM_OPT_REQUIRED_FIELDS, SAM_QNAME | SAM_FLAG | SAM_SEQ);
    hts_set_opt(stream_.get(), CRAM_OPT_DECODE_MD, 0);
    if (reference.empty()) return;
    if (::access(reference.c_str(), R_OK) != 0)
      throw_file_error("open", "--reference " + reference);
    if (hts_set_fai_filename(stream_.get(), reference.c_str()) != 0) {
      throw Malformed("--reference " + reference + " is not FASTA, or can't be indexed");
    }
  }

  bool is_at_end_of_share() const {
    if (!end_) return false;
    // The survey found that a record ends just there.
    if (bgzf_tell(stream_->fp.bgzf) > *end_) throw_changed(file_.name());
    return bgzf_tell(stream_->fp.bgzf) == *end_;
  }

  /// As sam_read1(), which would make an N of each U in SAM's text.
  int read_record() {
    if (hts_get_format(stream_.get())->format != sam) {
      return sam_read1(stream_.get(), header_.get(), record_.get());
    }
    // Reading the header may have left the first record here.
    kstring_t& line = stream_->line;
    if (line.l == 0) {
      if (const int result = hts_getline(stream_.get(), '\n', &line); result < 0) return result;
    }
    replace_uracil({line.s, line.l});
    const int result = sam_parse1(&line, header_.get(), record_.get());
    line.l = 0;
    return result < 0 ? -2 : 0;
  }

  bool next_primary_record() {
    while (!has_ended_) {
      if (is_at_end_of_share()) return false;
      const int result = read_record();
      has_ended_ = result == -1;
      prove_up_to(has_ended_ ? file_.size() : file_offset());
      if (result < -1) {
        throw Malformed(is_cram()
                            ? "the CRAM data that follows is damaged, or needs the FASTA file "
                              "that it was aligned to. Give that with --reference"
                            : "the alignment that follows is damaged or truncated");
      }
      if (!has_ended_ && (record_->core.flag & (BAM_FSECONDARY | BAM_FSUPPLEMENTARY)) == 0) break;
    }
    return !has_ended_;
  }

  /// htslib's reads pass the file's digests by. So the same bytes are read again just behind it.
  void prove_up_to(std::uint64_t offset) {
    while (proof_.file_offset() < offset) {
      if (proof_.read(proven_) == 0) throw_changed(file_.name());
    }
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
    unread_ = text_;
  }

  const File& file_;
  PlainSource proof_;
  std::string proven_ = std::string(64 * 1024, '\0');
  std::unique_ptr<htsFile, int (*)(htsFile*)> stream_{nullptr, hts_close};
  /// It belongs to the stream.
  hFILE* raw_ = nullptr;
  std::unique_ptr<sam_hdr_t, void (*)(sam_hdr_t*)> header_{nullptr, sam_hdr_destroy};
  std::unique_ptr<bam1_t, void (*)(bam1_t*)> record_{bam_init1(), bam_destroy1};
  std::optional<std::int64_t> end_;
  std::string text_;
  std::string_view unread_;
  bool has_ended_ = false;
};

/// BAM and CRAM have no code for U, and htslib 1.16 stores an N in its place.
bool has_n_in_place_of_t(const File& file, const std::string& reference) {
  constexpr std::size_t bases_to_look_at = 1'000'000;
  Alignments reads{file, reference, Entry{}, std::nullopt};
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

}  // namespace

std::optional<Packing> packing_of_alignments(const File& file) {
  hts_set_log_level(HTS_LOG_OFF);
  htsFormat format{};
  if (hts_detect_format(open_raw(file).get(), &format) != 0) return std::nullopt;
  if (format.format == bam && format.compression == bgzf) return Packing::bam;
  // BAM without blocks is read as SAM is.
  if (format.format == sam || format.format == bam) return Packing::sam;
  if (format.format == cram) return Packing::cram;
  return std::nullopt;
}

std::unique_ptr<ByteSource> open_alignments(const File& file, const std::string& reference,
                                            const Entry& begin, const std::optional<Entry>& end) {
  if (begin.bit == 0 && has_n_in_place_of_t(file, reference)) {
    throw Malformed(
        "the reads have A, C, G and N but no T, as if each U of RNA had been stored as N. Give the "
        "FASTQ or SAM that has the Us, or the output of `samtools fasta` to count these as they "
        "are");
  }
  return std::make_unique<Alignments>(file, reference, begin, end);
}

}  // namespace kmer
