// BAM and CRAM, which htslib reads from the file by itself.
#include <htslib/bgzf.h>
#include <htslib/hfile.h>

#include "input/alignment_records.hpp"
#include "input/cram_reference.hpp"
#include "input/hts_file.hpp"

namespace kmer {
namespace {

class BinaryRecords : public AlignmentRecords {
 public:
  BinaryRecords(const File& file, const std::string& reference, const Entry& begin,
                const std::optional<Entry>& end, Team* team)
      : file_(file), proof_(file, begin.byte()) {
    RawFile raw = open_raw(file);
    stream_.reset(hts_hopen(raw.get(), "input", "r"));
    if (!stream_) throw Malformed("its header is damaged or truncated");
    raw_ = raw.release();
    const htsExactFormat format = hts_get_format(stream_.get())->format;
    if (format != bam && (format != cram || begin.bit > 0 || end)) throw_changed(file.name());
    if (hts_check_EOF(stream_.get()) == 0) {
      throw Malformed("it lacks its end block, so the file is truncated");
    }
    header_.reset(sam_hdr_read(stream_.get()));
    if (!header_) throw Malformed("its header is damaged or truncated");
    if (format == cram) reference_.emplace(*stream_, *header_, reference, team);
    if (begin.bit > 0 && bgzf_seek(stream_->fp.bgzf, virtual_offset_of(begin), SEEK_SET) < 0)
      throw_changed(file.name());
    if (end) end_ = virtual_offset_of(*end);
  }

  bool read(bam1_t& record) override {
    if (is_at_end_of_share()) return false;
    const int result = sam_read1(stream_.get(), header_.get(), &record);
    const bool has_ended = result == -1;
    prove_up_to(has_ended ? file_.size() : file_offset());
    if (result < -1) {
      throw Malformed(reference_ ? "the CRAM data that follows is damaged, or needs the FASTA file "
                                   "that it was aligned to. Give that with --reference"
                                 : "the alignment that follows is damaged or truncated");
    }
    if (reference_ && !has_ended) reference_->verify_sequence(record.core.tid);
    return !has_ended;
  }

  std::uint64_t file_offset() const override { return htell(raw_); }

 private:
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
  PlainSource proof_;
  std::string proven_ = std::string(std::size_t{64} * 1024, '\0');
  std::unique_ptr<htsFile, int (*)(htsFile*)> stream_{nullptr, hts_close};
  /// It belongs to the stream.
  hFILE* raw_ = nullptr;
  std::unique_ptr<sam_hdr_t, void (*)(sam_hdr_t*)> header_{nullptr, sam_hdr_destroy};
  /// Only for CRAM.
  std::optional<CramReference> reference_;
  std::optional<std::int64_t> end_;
};

}  // namespace

std::unique_ptr<AlignmentRecords> open_binary_records(const File& file,
                                                      const std::string& reference,
                                                      const Entry& begin,
                                                      const std::optional<Entry>& end, Team* team) {
  return std::make_unique<BinaryRecords>(file, reference, begin, end, team);
}

}  // namespace kmer
