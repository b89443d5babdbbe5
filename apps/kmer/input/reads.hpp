// The whole input, read by all processes together.
#pragma once

#include <exception>
#include <functional>
#include <string>
#include <vector>

#include "input/first_content.hpp"
#include "input/holders.hpp"
#include "input/last_copies.hpp"
#include "input/pipes.hpp"
#include "input/repeats.hpp"
#include "input/share_reader.hpp"
#include "settings.hpp"
#include "team/team.hpp"

namespace kmer {

struct Intake {
  ReadTotals totals;
  /// How many processes had something to read.
  std::uint64_t readers = 0;
  /// What an earlier attempt had left: super-k-mers, or distinct k-mers.
  std::uint64_t resumed_items = 0;
  /// The same in every process.
  int passes = 1;

  /// In one process's part.
  void add_own(const ReadTotals& more) {
    totals += more;
    readers = totals.bases > 0 ? 1 : 0;
  }

  void operator+=(const Intake& other) {
    totals += other.totals;
    readers += other.readers;
    resumed_items += other.resumed_items;
  }
};

struct Census {
  ReadTotals totals;
  /// Each as often as it occurs.
  std::uint64_t kmers = 0;
};

/// What lasts through all attempts, so that none goes on with other files than the first has read.
struct KnownInputs {
  explicit KnownInputs(const relay::Job& job) : is_newcomer(job.generation() > 0), pipes(job) {
    if (job.generation() == 0) left_out = job.missing_ranks();
  }

  std::vector<InputFile> files;
  /// A newcomer's, which count as absent until there are digests to hold them against.
  std::vector<InputFile> unproven;
  bool is_newcomer;
  FirstContent first;
  LastCopies last_copies;
  Pipes pipes;
  /// The launch ranks that the job has started without.
  std::vector<relay::Rank> left_out;
};

/// The count must begin again, with room for Reads::decoder_bytes().
struct DecoderHasGrown : std::exception {};

class Reads {
 public:
  using BlockScanner = std::function<void(const TextBlock&)>;

  /// Collective. Throws unless some process has each input, and all who have it see the same.
  Reads(Team& team, const Settings& settings, KnownInputs& known);

  std::size_t input_count() const { return inputs_.size(); }
  int k() const { return k_; }
  Strands strands() const { return strands_; }
  /// A rough guess, and the same in every process.
  std::uint64_t estimate_bases() const;
  /// The most that decoders take from each of so many processes that share their memory.
  std::uint64_t decoder_bytes(int sharers) const;
  /// A later frame may need more than its file's start did.
  bool has_decoder_outgrown(std::uint64_t slack_bytes) const {
    return grown_bytes_ > allowed_growth_bytes_ + slack_bytes;
  }
  /// Collective. Throws DecoderHasGrown if that is so in any process.
  void require_decoders_within(std::uint64_t slack_bytes);
  /// Of all the content, and the same in every process. A scan that meets other content throws.
  std::uint64_t fingerprint() const { return fingerprint_; }
  /// Of only each file's size and ends, as a checkpoint of format 1 knows the reads.
  std::uint64_t fingerprint_of_ends() const;

  /// Of the content, and of all else that decides which bytes a round covers.
  std::uint64_t fingerprint_of_rounds() const { return fingerprint_of_rounds_; }

  bool has_cram() const;
  /// Whether every process can enter every input at any byte.
  bool can_be_sliced() const;
  /// How many slices of the plain files each process should read, if none is to be smaller.
  int count_rounds(std::uint64_t least_slice_bytes) const;

  /// Only if can_be_sliced(). Every k-mer is in one block of one slice.
  ReadTotals scan_slice(int slice, int slices, const BlockScanner& scan_block);
  /// Every k-mer of the plain files is in one block of one process in one round. Whatever the job's
  /// size, it is the same round.
  ReadTotals scan_plain(int round, int rounds, const BlockScanner& scan_block);
  /// Every k-mer of the others is in one block of one process.
  ReadTotals scan_compressed(const BlockScanner& scan_block);

  /// Collective, after scan_compressed() and before anything of it is kept. It returns nowhere if a
  /// split file was damaged.
  void verify_compressed() const;

  /// For another pass.
  void restart() {
    finished_bytes_ = 0;
    totals_.clear();
  }

  /// Collective. A read notices a change only to the bytes that it reads. So this reads any file
  /// again whose times have moved, and throws if it differs.
  void verify_unchanged() const;

  /// What the scans of this pass have read. A caller whose scans outlast the attempt carries it
  /// over.
  TotalsByInput& totals_by_input() { return totals_; }

  /// Collective, in place of the other scans: reads everything, and only adds up. The lead gets
  /// the sums.
  Census take_census();

  /// Collective, after the scans. The lead gets the sum of all processes' parts. It returns
  /// nowhere if two inputs hold the same reads, and the settings don't allow that.
  Intake conclude(const Intake& own) const;

 private:
  struct PoolShares {
    Pool pool;
    std::vector<Share> compressed;
    Checksums checksums;
  };

  void refuse_repeats() const;
  void add_pool(const Holders::Source& source);
  ReadTotals scan(std::span<const Share> shares, Checksums& checksums,
                  const BlockScanner& scan_block);

  Team& team_;
  int k_;
  Strands strands_;
  bool may_repeat_;
  std::vector<InputFile> inputs_;
  Holders holders_;
  std::uint64_t fingerprint_ = 0;
  std::uint64_t fingerprint_of_rounds_ = 0;
  /// That of all processes. If some lack an input, then also that of this process's view.
  std::vector<PoolShares> pools_;
  TotalsByInput totals_;
  std::uint64_t grown_bytes_ = 0;
  std::uint64_t allowed_growth_bytes_ = 0;
  /// For the progress of this process.
  std::uint64_t own_bytes_ = 0;
  std::uint64_t finished_bytes_ = 0;
};

}  // namespace kmer
