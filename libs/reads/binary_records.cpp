// BAM and CRAM, which htslib reads from the file by itself.
#include <htslib/bgzf.h>
#include <htslib/cram.h>
#include <htslib/hfile.h>

#include "crew/attendant.hpp"
#include "reads/alignment_records.hpp"
#include "reads/cram_reference.hpp"
#include "reads/hts_file.hpp"

namespace relay::reads {
namespace {

void decode_only_reads(htsFile& stream) {
  hts_set_opt(&stream, CRAM_OPT_REQUIRED_FIELDS, SAM_QNAME | SAM_FLAG | SAM_RNAME | SAM_SEQ);
  hts_set_opt(&stream, CRAM_OPT_DECODE_MD, 0);
}

/// Whether all of a CRAM file can be read once its header leads to no reference.
bool can_do_without_reference(const File& file) {
  RawFile raw = open_raw(file);
  const std::unique_ptr<htsFile, int (*)(htsFile*)> stream{hts_hopen(raw.get(), "input", "r"),
                                                           hts_close};
  if (!stream) return false;
  [[maybe_unused]] const hFILE* const of_the_stream = raw.release();
  const std::unique_ptr<bam1_t, void (*)(bam1_t*)> record{bam_init1(), bam_destroy1};
  if (!record || hts_get_format(stream.get())->format != cram) return false;
  sam_hdr_t* const header = cram_fd_get_header(stream->fp.cram);
  for (int number = 0; number < sam_hdr_nref(header); ++number) {
    const std::string name = sam_hdr_tid2name(header, number);
    for (const char* const tag : {"M5", "UR"}) {
      if (sam_hdr_remove_tag_id(header, "SQ", "SN", name.c_str(), tag) < 0) return false;
    }
  }
  decode_only_reads(*stream);
  int result = 0;
  while (result >= 0) result = sam_read1(stream.get(), header, record.get());
  return result == -1;
}

class BinaryRecords : public AlignmentRecords {
 public:
  BinaryRecords(const File& file, const std::string& reference, const Entry& begin,
                const std::optional<Entry>& end, crew::Attendant* attendant)
      : file_(file), attendant_(attendant), proof_(file, begin.byte()) {
    RawFile raw = open_raw(file);
    errno = 0;
    stream_.reset(hts_hopen(raw.get(), "input", "r"));
    if (!stream_) throw_bad_header();
    raw_ = raw.release();
    const htsExactFormat format = hts_get_format(stream_.get())->format;
    if (format != bam && (format != cram || begin.bit > 0 || end)) throw_changed(file.name());
    if (hts_check_EOF(stream_.get()) == 0) {
      throw Malformed("it lacks its end block, so the file is truncated");
    }
    errno = 0;
    // Only the first share reads it, since it may name millions of references.
    if (begin.bit == 0) header_.reset(sam_hdr_read(stream_.get()));
    if (begin.bit == 0 && !header_) throw_bad_header();
    if (format == cram) {
      decode_only_reads(*stream_);
      reference_.emplace(*stream_, *header_, reference, attendant);
    }
    if (begin.bit > 0 && bgzf_seek(stream_->fp.bgzf, virtual_offset_of(begin), SEEK_SET) < 0) {
      throw_if_refused(file.name());
      throw_changed(file.name());
    }
    if (end) end_ = virtual_offset_of(*end);
  }

  bool read(bam1_t& record) override {
    if (is_at_end_of_share()) return false;
    errno = 0;
    const int result = header_ ? sam_read1(stream_.get(), header_.get(), &record)
                               : bam_read1(stream_->fp.bgzf, &record);
    if (result < -1) throw_if_refused(file_.name());
    const bool has_ended = result == -1;
    prove_up_to(has_ended ? file_.size() : file_offset());
    if (result < -1) {
      throw Malformed(reference_ ? "the CRAM data that follows is damaged, or needs the FASTA file "
                                   "that it was aligned to. Give that with --reference"
                                 : "the alignment that follows is damaged or truncated");
    }
    if (reference_ && !has_ended && !holds_own_bases_) verify_sequence(record.core.tid);
    return !has_ended;
  }

  std::uint64_t file_offset() const override { return htell(raw_); }

 private:
  [[noreturn]] void throw_bad_header() const {
    throw_if_refused(file_.name());
    throw Malformed("its header is damaged or truncated");
  }

  void verify_sequence(int number) {
    try {
      reference_->verify_sequence(number);
    } catch (const OtherSequence&) {
      const auto look = [this] {
        errno = 0;
        holds_own_bases_ = can_do_without_reference(file_);
        if (!holds_own_bases_) throw_if_refused(file_.name());
      };
      attendant_ != nullptr ? attendant_->attend_during(look) : look();
      if (!holds_own_bases_) throw;
    }
  }

  bool is_at_end_of_share() const {
    if (!end_) return false;
    // The survey found that a record ends just there.
    if (bgzf_tell(stream_->fp.bgzf) > *end_) throw_changed(file_.name());
    return bgzf_tell(stream_->fp.bgzf) == *end_;
  }

  /// htslib's reads pass the file's digests by. So the same bytes are read again just behind it.
  void prove_up_to(std::uint64_t offset) {
    while (proof_.file_offset() < offset) {
      if (proof_.read(proven_) == 0) throw_changed(file_.name());
    }
  }

  const File& file_;
  crew::Attendant* attendant_;
  PlainSource proof_;
  std::string proven_ = std::string(std::size_t{64} * 1024, '\0');
  std::unique_ptr<htsFile, int (*)(htsFile*)> stream_{nullptr, hts_close};
  /// It belongs to the stream.
  hFILE* raw_ = nullptr;
  std::unique_ptr<sam_hdr_t, void (*)(sam_hdr_t*)> header_{nullptr, sam_hdr_destroy};
  /// Only for CRAM.
  std::optional<CramReference> reference_;
  bool holds_own_bases_ = false;
  std::optional<std::int64_t> end_;
};

}  // namespace

std::unique_ptr<AlignmentRecords> open_binary_records(const File& file,
                                                      const std::string& reference,
                                                      const Entry& begin,
                                                      const std::optional<Entry>& end,
                                                      crew::Attendant* attendant) {
  return std::make_unique<BinaryRecords>(file, reference, begin, end, attendant);
}

}  // namespace relay::reads
