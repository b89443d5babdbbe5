#include "reads/cram_reference.hpp"

#include <fmt/format.h>
#include <htslib/cram.h>
#include <htslib/hfile.h>
#include <htslib/kstring.h>
#include <strings.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <set>
#include <string_view>

#include "crew/attendant.hpp"
#include "reads/byte_source.hpp"
#include "reads/refusals.hpp"

namespace relay::reads {
namespace {

/// Empty if the line lacks it.
std::string tag_of_sequence(sam_hdr_t& header, const std::string& name, const char* tag) {
  kstring_t value = KS_INITIALIZE;
  const std::unique_ptr<kstring_t, void (*)(kstring_t*)> owner{&value, ks_free};
  errno = 0;
  if (sam_hdr_find_tag_id(&header, "SQ", "SN", name.c_str(), tag, &value) == 0)
    return ks_c_str(&value);
  throw_if_refused("CRAM");
  return "";
}

/// Without REF_PATH, htslib asks a public server for any MD5 that its cache lacks. That variable is
/// the program's, so htslib's own copy of the header loses those instead.
void keep_from_servers(htsFile& stream) {
  sam_hdr_t& header = *cram_fd_get_header(stream.fp.cram);
  for (int number = 0; number < sam_hdr_nref(&header); ++number) {
    const std::string name = sam_hdr_tid2name(&header, number);
    if (find_file_by_md5(tag_of_sequence(header, name, "M5"))) continue;
    if (sam_hdr_remove_tag_id(&header, "SQ", "SN", name.c_str(), "M5") < 0)
      throw Malformed("its header is damaged");
  }
}

}  // namespace

CramReference::CramReference(htsFile& stream, sam_hdr_t& header, const std::string& given,
                             crew::Attendant* attendant)
    : header_(header),
      given_(given),
      attendant_(attendant),
      is_verified_(std::max(sam_hdr_nref(&header), 0)) {
  if (!has_search_path()) keep_from_servers(stream);

  if (!given.empty()) {
    if (::access(given.c_str(), R_OK) != 0) throw_file_error("open", "--reference " + given);
    attend_during([&] { IndexedFasta::index_if_needed(given); });
    std::optional<IndexedFasta> fasta = IndexedFasta::open(given);
    errno = 0;
    if (!fasta || hts_set_fai_filename(&stream, given.c_str()) != 0) {
      throw_if_refused(given);
      throw Malformed(fmt::format(
          "--reference {} is not FASTA, plain or from bgzip, or its index can't be written beside "
          "it. `samtools faidx` says which",
          given));
    }
    fastas_.push_back(std::move(*fasta));
  }
  attend_during([this] { index_files_in_header(); });
}

void CramReference::verify_sequence(int number) {
  if (number < 0 || is_verified_.at(number)) return;
  attend_during([&] { verify(sequence_in_header(number)); });
  is_verified_[number] = true;
}

CramReference::Sequence CramReference::sequence_in_header(int number) const {
  const std::string name = sam_hdr_tid2name(&header_, number);
  std::string fasta = tag_of_sequence(header_, name, "UR");
  if (constexpr std::string_view scheme = "file:"; fasta.starts_with(scheme)) {
    fasta.erase(0, scheme.size());
  }
  if (hisremote(fasta.c_str()) != 0) fasta.clear();
  const auto bases = static_cast<std::uint64_t>(sam_hdr_tid2len(&header_, number));
  return {name, {bases, tag_of_sequence(header_, name, "M5")}, fasta};
}

/// Before htslib comes to need one.
void CramReference::index_files_in_header() const {
  std::set<std::string> seen{""};
  for (int number = 0; number < std::ssize(is_verified_); ++number) {
    const Sequence sequence = sequence_in_header(number);
    if (seen.contains(sequence.fasta) || fasta_with(sequence.name) != nullptr ||
        find_file_by_md5(sequence.digest.md5)) {
      continue;
    }
    seen.insert(sequence.fasta);
    IndexedFasta::index_if_needed(sequence.fasta);
  }
}

const IndexedFasta* CramReference::fasta_with(const std::string& name) const {
  const auto found =
      std::ranges::find_if(fastas_, [&](const IndexedFasta& fasta) { return fasta.has(name); });
  return found == fastas_.end() ? nullptr : &*found;
}

/// If the sequence is nowhere, htslib has done without it, or has fetched it by its MD5.
void CramReference::verify(const Sequence& sequence) {
  const SequenceDigest& stated = sequence.digest;
  const auto require_same = [&](const std::string& path, const SequenceDigest& found) {
    const bool is_as_long = found.bases == stated.bases;
    if (stated.md5.empty() ? is_as_long : ::strcasecmp(found.md5.c_str(), stated.md5.c_str()) == 0)
      return;
    const std::string message = fmt::format(
        "the sequence {} in {} is not the one that the reads were aligned to: {}. Give the right "
        "FASTA file with --reference, and remove its .fai if that is out of date",
        sequence.name, path,
        is_as_long ? fmt::format("its MD5 is {} and not {}", found.md5, stated.md5)
                   : fmt::format("it has {} bases and not {}", found.bases, stated.bases));
    // htslib puts N beyond the end of a given sequence, even where the file has the bases.
    if (path == given_ && found.bases < stated.bases) throw Malformed(message);
    throw OtherSequence(message);
  };

  if (fasta_with(sequence.name) == nullptr) {
    if (const auto path = find_file_by_md5(stated.md5)) {
      return require_same(*path, digest_of_bare_sequence(*path));
    }
    const bool is_open = std::ranges::count(fastas_, sequence.fasta, &IndexedFasta::path) > 0;
    if (auto fasta = is_open ? std::nullopt : IndexedFasta::open(sequence.fasta)) {
      fastas_.push_back(std::move(*fasta));
    }
  }
  if (const IndexedFasta* const fasta = fasta_with(sequence.name)) {
    require_same(fasta->path(), fasta->digest_of(sequence.name));
  }
}

void CramReference::attend_during(const std::function<void()>& work) const {
  if (attendant_ == nullptr) return work();
  attendant_->attend_during(work);
}

}  // namespace relay::reads
