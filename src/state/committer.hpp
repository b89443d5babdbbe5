// The steps of a commit, and what a process knows of its last one.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "state/commit_forecast.hpp"
#include "state/contents.hpp"
#include "state/disk_writer.hpp"
#include "state/saver.hpp"

namespace relay::state {

class Keeper::Committer {
 public:
  Committer(Job& job, Store& store, Exchange& exchange, Contents& contents, DiskWriter& disk,
            CommitForecast& forecast);

  /// Takes what a restore has chosen.
  void go_on_with(const RestorePlan::Choice& choice, const FirstContents& first);

  void commit_phase(const CallRecord& call);
  /// A commit in the middle of a resumable phase. The values stay as the last commit has them,
  /// since a program that resumes does again what it did to them before the call.
  void commit_slices(HalfDone half_done);

  /// Whether the last of those two has found that some process is leaving. All must then see it
  /// off.
  bool has_leavers() const { return saver_.has_leavers(); }
  /// The generation fails, so it throws EpochFailed.
  [[noreturn]] void see_leavers_off();

  // The single steps, for a restore.
  HeldCommit start(std::uint64_t phases, HalfDone half_done);
  void expect_no_entries() { saver_.pieces().expect_no_entries(); }
  HeldCommit& save_anew(HeldCommit started);
  void confirm(HeldCommit& commit);

  /// Call it at the end of a restore, with any digests that are at hand. A sequel has no shards to
  /// compare the containers with, and a chain that was carried has other keys.
  void note_restored_contents(const std::map<std::size_t, std::uint64_t>& digests);
  /// The same for a container that is kept from now on.
  void note_added(std::size_t container);
  /// Whether this process's part holds what the last commit or restore left in it, and it has sent
  /// no update. A write through a reference leaves no other trace.
  bool is_as_committed(std::size_t container);
  bool has_sent_updates(std::size_t container) const;

  /// Null once it has been freed for the next.
  HeldCommit* last() const { return last_commit_; }
  std::uint64_t phases() const { return phases_; }
  std::uint64_t sent_at_last_commit(std::size_t container) const {
    return sent_at_last_commit_[container];
  }

 private:
  HeldCommit& save(HeldCommit started);
  /// By container, for a commit of slices.
  std::map<std::size_t, Handling> plan_to_keep_start();
  /// Adds those of the RestoredShards to the handlings, and gives these to the PieceMaker.
  void carry(std::map<std::size_t, Handling> handlings, const RestoredShards::Filter& is_carried);
  /// Some epochs. Its start and its slices as two whole pieces, for the present owners.
  std::vector<CarriedPiece> cut_anew(std::size_t container);
  /// Saves, writes and confirms it.
  void complete(HeldCommit started);
  /// Frees every commit but that one, and the one of which it is a sequel.
  void free_all_but(std::uint64_t serial);

  Job& job_;
  Store& store_;
  Exchange& exchange_;
  Contents& contents_;
  DiskWriter& disk_;
  CommitForecast& forecast_;
  Saver saver_;
  HeldCommit* last_commit_ = nullptr;
  /// By container.
  std::vector<std::uint64_t> sent_at_last_commit_;
  /// By container, for those that the last commit has no chain of their own for.
  std::map<std::size_t, std::uint64_t> digests_;
  std::uint64_t phases_ = 0;
  std::uint64_t next_serial_ = 0;
  /// As in the Manifest.
  CallRecord call_;
  FirstContents first_;
  bool has_gone_back_ = false;
};

}  // namespace relay::state
