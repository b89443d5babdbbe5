#include "state/disk_writer.hpp"

#include <algorithm>
#include <set>

#include "os/text.hpp"

namespace relay::state {

using detail::decode;
using detail::encode;

namespace {

struct TakeOver {
  Claim claim = no_claim;
  /// Rank 0 may be a newcomer, which sees only a copy of the directory.
  Rank claimer = 0;
  std::vector<Claim> predecessors;

  static auto fields(auto& self) { return std::tie(self.claim, self.claimer, self.predecessors); }
};

}  // namespace

Keeper::DiskWriter::DiskWriter(Job& job, Store& store, Exchange& exchange, const Contents& contents)
    : job_(job), store_(store), exchange_(exchange), contents_(contents) {
  if (!store_.options.directory.empty()) directory_.emplace(store_.options.directory);
}

void Keeper::DiskWriter::claim_directory(std::span<const Inventory> by_rank) {
  const bool is_lead = job_.rank() == 0;
  TakeOver order;
  if (is_lead) {
    order.predecessors = find_predecessors(by_rank);
    if (!directory_->is_read_only()) order.claim = draw_claim(job_.run_key());
    const auto is_veteran = [](const Inventory& held) { return !held.commits.empty(); };
    const auto veteran = std::ranges::find_if(by_rank, is_veteran);
    if (veteran != by_rank.end()) order.claimer = static_cast<Rank>(veteran - by_rank.begin());
  }
  order = decode<TakeOver>(exchange_.broadcast(encode(order)));
  claim_ = order.claim;
  // A job that can only read can undo nothing.
  if (claim_ == no_claim) return;
  store_.claims.push_back(claim_);
  job_.claims_heard().push_back(claim_);
  // Now any survivor will know the claim for its own job's. And rank 0 was still in the job after
  // it had looked, so none of its predecessors is the claim of those who went on without it.
  exchange_.barrier();
  if (job_.rank() == order.claimer) directory_->take_over(claim_, order.predecessors);
  exchange_.barrier();

  if (!directory_->has_claim(claim_)) {
    throw MisuseError(concat(directory_->path().string(), " is not the directory that rank ",
                             order.claimer,
                             " sees, or another job has just taken "
                             "it over. Every process must see the same directory, so on a cluster "
                             "it must be on a shared file system"));
  }
  store_.claims = {claim_};
  exchange_.barrier();
  if (is_lead) directory_->discard_unfinished(claim_);
}

/// It changes nothing, so a job that is refused here does not stop the one that has the directory.
std::vector<Claim> Keeper::DiskWriter::find_predecessors(std::span<const Inventory> by_rank) const {
  directory_->require_own();
  std::set<Claim> claims;
  for (const Inventory& held : by_rank) claims.insert(held.claims.begin(), held.claims.end());
  // A job that holds nothing goes on from the directory, and so can undo nothing.
  if (std::ranges::all_of(by_rank, [](const Inventory& held) { return held.commits.empty(); })) {
    if (const auto written = directory_->newest()) contents_.require_types_of(*written);
    const Claim current = directory_->current_claim();
    const auto has_missed_it = [&](const Inventory& held) {
      return held.knows_all_claims && std::ranges::count(held.all_claims, current) == 0;
    };
    const bool is_of_another_side = job_.generation() > 0 && is_of_run(current, job_.run_key()) &&
                                    std::ranges::any_of(by_rank, has_missed_it);
    if (!is_of_another_side) claims.insert(current);
  }
  return {claims.begin(), claims.end()};
}

std::vector<Extent> Keeper::DiskWriter::write_own_shards(const HeldCommit& commit) const {
  std::vector<std::string_view> own;
  for (const auto& [id, shard] : commit.shards) {
    if (commit.manifest.origin_of(id) == job_.rank()) own.push_back(shard);
  }
  return directory_->write_shards(commit.manifest.serial, claim_, job_.rank(), own);
}

WrittenCommit Keeper::DiskWriter::gather_written(const HeldCommit& commit,
                                                 const std::vector<Extent>& extents) {
  WrittenCommit written{commit.manifest, claim_, {}};
  for (const Bytes& bytes : exchange_.gather(encode(extents))) {
    std::ranges::copy(decode<std::vector<Extent>>(bytes), std::back_inserter(written.extents));
  }
  written.descriptions = contents_.types().descriptions();
  written.names = commit.names;
  return written;
}

void Keeper::DiskWriter::write(const HeldCommit& commit) {
  if (!directory_) return;
  const WrittenCommit written = gather_written(commit, write_own_shards(commit));
  if (job_.rank() == 0) directory_->publish(written);
  exchange_.barrier();
  store_.dealt = {};
  // Only now, or a rank 0 that was left behind could remove what the survivors are reading.
  if (job_.rank() == 0) directory_->remove_older(claim_);
}

/// The commit is now cut into other shards, and only files of those can fill the next gaps in
/// memory. But this job has written it before, so it must not fail for want of room. A commit of
/// another job is never replaced so: a program with wrong types would spoil it just by reading.
bool Keeper::DiskWriter::try_to_replace(const HeldCommit& commit) {
  std::vector<Extent> extents;
  try {
    extents = write_own_shards(commit);
  } catch (const Error&) {
    // Rank 0 will find them missing.
  }
  const WrittenCommit written = gather_written(commit, extents);
  bool is_published = false;
  if (job_.rank() == 0) {
    try {
      if (written.extents.size() == commit.manifest.shard_count()) {
        directory_->publish(written);
        is_published = true;
      }
    } catch (const Error&) {
      // If the trouble lasts, the next commit reports it.
    }
    try {
      if (!is_published) directory_->discard_unfinished(claim_);
    } catch (const Error&) {
      // The next commit or restore removes what is left.
    }
  }
  if (!decode<bool>(exchange_.broadcast(encode(is_published)))) return false;
  store_.dealt = {};
  if (job_.rank() == 0) directory_->remove_older(claim_);
  return true;
}

}  // namespace relay::state
