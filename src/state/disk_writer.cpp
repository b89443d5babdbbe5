#include "state/disk_writer.hpp"

#include <algorithm>
#include <set>
#include <stdexcept>
#include <utility>

#include "job/custody.hpp"
#include "os/file.hpp"
#include "os/text.hpp"
#include "state/earlier_jobs.hpp"

namespace relay::state {
namespace {

/// A program may have thousands of Checkpoints. A job that finds an old claim unlocked takes it
/// only if this one has not committed there. The first stands for all of the launcher's.
void release_old_claims(const Custody& custody) {
  constexpr std::ptrdiff_t most_held = 16;
  for (std::ptrdiff_t old = 0; old < std::ssize(custody.stores) - most_held; ++old) {
    const std::shared_ptr<Store> store = custody.stores[old].lock();
    if (store && store->options.directory != custody.first_launch_directory) store->held_claim = {};
  }
}

}  // namespace

using detail::decode;
using detail::encode;

struct Keeper::DiskWriter::TakeOver {
  /// It has the best proof. Rank 0 may be a newcomer, which sees only a copy of the directory.
  Rank claimer = 0;
  /// As in its Inventory. If that is set, the claim is not made yet.
  std::uint64_t read_only_serial = 0;
  Claim claim = no_claim;
  std::vector<Claim> predecessors = {};
  /// The job holds nothing and goes on from the directory, so it can undo nothing.
  bool holds_nothing = false;
  /// If so, the claim that rank 0 saw.
  Claim seen = no_claim;

  static auto fields(auto& self) {
    return std::tie(self.claimer, self.read_only_serial, self.claim, self.predecessors,
                    self.holds_nothing, self.seen);
  }
};

Keeper::DiskWriter::DiskWriter(Job& job, Store& store, Exchange& exchange, const Contents& contents)
    : job_(job), store_(store), exchange_(exchange), contents_(contents) {
  if (!store_.options.directory.empty()) directory_.emplace(store_.options.directory);
}

bool Keeper::DiskWriter::has_heard(Claim claim) const {
  return std::ranges::count(job_.claims_heard(), claim) > 0;
}

void Keeper::DiskWriter::require_own_or_resumed(const WrittenCommit& written) const {
  const Claim writer = written.writer;
  // Only a regroup can bring a process that has not heard all of the job's claims.
  if (has_heard(writer) || (job_.generation() > 0 && is_of_run(writer, job_.run_key()))) return;
  require_told_to_resume(store_, written);
}

void Keeper::DiskWriter::take_up(WrittenCommit& written) const {
  require_own_or_resumed(written);
  const CheckpointOptions& options = store_.options;
  if (!written.name.empty() || options.name.empty() || options.subfolder.empty()) return;
  written.name =
      directory_->give_name(written.manifest.serial, written.writer, claim_, options.name);
  require_told_to_resume(store_, written);
}

bool Keeper::DiskWriter::is_left_behind() const {
  if (!directory_ || store_.is_new || store_.claims.empty()) return false;
  try {
    const Claim current = directory_->current_claim();
    return is_of_run(current, job_.run_key()) && !has_heard(current);
  } catch (const std::exception&) {
    return false;
  }
}

Claim Keeper::DiskWriter::find_stray_claim() const {
  const auto is_own = [this](Claim claim) {
    return has_heard(claim) || is_of_run(claim, job_.run_key());
  };
  if (!directory_) return no_claim;
  try {
    const Claim current = directory_->current_claim();
    if (current == no_claim || is_own(current) || !directory_->is_abandoned(current))
      return no_claim;
    // Only now can that job commit no more.
    const std::optional<WrittenCommit> written = directory_->newest();
    const bool is_as_left =
        written ? is_own(written->writer) || written->writer == store_.resumed_writer
                : store_.confirmed_phases == 0U;
    return is_as_left ? current : no_claim;
  } catch (const std::runtime_error&) {
    return no_claim;
  }
}

void Keeper::DiskWriter::describe_directory(Inventory& own) const {
  using enum DirectoryProof;
  own.directory_proof =
      std::max(store_.directory_proof, job_.custody().is_host_new ? none : presumed);
  if (own.directory_proof != proven && store_.is_new && has_heard(directory_->current_claim())) {
    own.directory_proof = fresh_claim;
  }
  if (directory_->is_read_only()) own.read_only_serial = directory_->highest_serial();
  own.has_used_directory = job_.custody().directories.contains(store_.whole_directory);
}

void Keeper::DiskWriter::require_proof(std::span<const Inventory> by_rank) const {
  const auto has_none = [](const Inventory& held) {
    return held.directory_proof == DirectoryProof::none;
  };
  if (!std::ranges::all_of(by_rank, has_none)) return;
  throw Error(concat("only new hosts are left, which can't tell whether ",
                     directory_->path().string(),
                     " has the job's last commit. Check that it is the shared directory, and "
                     "start a new job with --resume"));
}

void Keeper::DiskWriter::claim_directory(std::span<const Inventory> by_rank) {
  const bool is_lead = job_.rank() == 0;
  const auto order =
      decode<TakeOver>(exchange_.broadcast(encode(is_lead ? plan_take_over(by_rank) : TakeOver{})));
  claim_ = no_claim;
  files_ = {};
  put_off_.clear();
  job_.custody().directories.insert(store_.whole_directory);
  // A job that can only read can undo nothing.
  if (order.read_only_serial != 0) {
    if (store_.is_new && directory_->highest_serial() != order.read_only_serial)
      report_other_directory(order.claimer);
    store_.directory_proof = DirectoryProof::proven;
    if (!order.holds_nothing && !order.predecessors.empty()) put_off_ = encode(order);
    return;
  }
  if (!take_over(order)) return claim_directory(by_rank);
  settle_claim(order);
}

/// Only the job's own claims will do as predecessors, so no other has committed meanwhile.
void Keeper::DiskWriter::claim_if_writable_again() {
  if (put_off_.empty()) return;
  const auto order = decode<TakeOver>(std::exchange(put_off_, {}));
  std::uint64_t is_writable = job_.rank() == order.claimer && !directory_->is_read_only() ? 1 : 0;
  exchange_.add_up_words(std::as_writable_bytes(std::span{&is_writable, 1}));
  if (is_writable != 0 && take_over(order)) settle_claim(order);
}

void Keeper::DiskWriter::settle_claim(const TakeOver& order) {
  if (!directory_->has_claim(claim_)) report_other_directory(order.claimer);
  if (store_.is_new && os::is_read_only(directory_->path())) {
    throw Error(concat(directory_->path().string(),
                       " is read-only on this host, but the job commits to it. Make it writable"));
  }
  store_.claims = {claim_};
  store_.held_claim = job_.rank() == 0 ? directory_->hold_claim(claim_) : os::Descriptor{};
  release_old_claims(job_.custody());
  store_.directory_proof = DirectoryProof::proven;
  std::string& first = job_.custody().first_launch_directory;
  if (store_.has_launch_directory && first.empty()) first = directory_->path().string();
  exchange_.barrier();
  if (job_.rank() == 0) directory_->discard_unfinished(claim_);
}

void Keeper::DiskWriter::discard_stale_first_state(const StoreSummary& held) const {
  if (held.first_state.serial != 0) return;
  // Newcomers that never caught up can tell only by the writer's claim.
  const auto written = held.confirmed_phases ? std::nullopt : directory_->newest();
  if (written && written->manifest.is_untouched()) {
    if (is_of_run(written->writer, job_.run_key())) return;
    if (job_.run_key() == 0) {
      throw Error(concat(
          "the committed state is gone: nobody is left who knows whether the first state in ",
          directory_->path().string(), " is this job's. Start the job again"));
    }
  }
  directory_->discard_first_state(claim_);
}

/// A job that has lost one of the launcher's directories to another has lost them all.
void Keeper::DiskWriter::require_no_successor() const {
  const std::string& first = job_.custody().first_launch_directory;
  if (first.empty()) return;
  const Directory directory{first};
  const Claim current = directory.current_claim();
  if (current != no_claim && !has_heard(current)) directory.report_taken();
}

/// It changes nothing, so a job that is refused here does not stop the one that has the directory.
Keeper::DiskWriter::TakeOver Keeper::DiskWriter::plan_take_over(
    std::span<const Inventory> by_rank) const {
  const auto claimer = std::ranges::max_element(by_rank, {}, [](const Inventory& held) {
    // Of newcomers alone, one that can't write must not decide for the others.
    const bool may_decide = held.first_generation == 0 || held.read_only_serial == 0;
    return std::tuple{held.directory_proof, may_decide, -held.first_generation};
  });
  TakeOver order{static_cast<Rank>(claimer - by_rank.begin()), claimer->read_only_serial};
  order.claim = draw_claim(job_.run_key());

  directory_->require_own();
  std::set<Claim> claims;
  for (const Inventory& held : by_rank) claims.insert(held.claims.begin(), held.claims.end());
  order.holds_nothing =
      std::ranges::all_of(by_rank, [](const Inventory& held) { return held.commits.empty(); });
  if (order.holds_nothing) {
    if (store_.has_launch_directory) require_no_successor();
    // Later, the program may have removed what it is done with.
    if (std::ranges::none_of(by_rank, &Inventory::has_used_directory))
      require_demanded_phases(store_);
    const std::optional<WrittenCommit> written = directory_->newest();
    if (written) require_own_or_resumed(*written);
    if (written) directory_->require_complete(*written);
    if (written && !written->manifest.is_untouched()) contents_.require_types_of(*written);
    const Claim current = order.seen = directory_->current_claim();
    const auto has_missed_it = [&](const Inventory& held) {
      return held.knows_all_claims && std::ranges::count(held.all_claims, current) == 0;
    };
    const bool is_of_another_side = job_.generation() > 0 && is_of_run(current, job_.run_key()) &&
                                    std::ranges::any_of(by_rank, has_missed_it);
    if (!is_of_another_side) claims.insert(current);
  } else if (const Claim stray = claims.empty() ? no_claim : find_stray_claim()) {
    claims.insert(stray);
  }
  order.predecessors.assign(claims.begin(), claims.end());
  return order;
}

bool Keeper::DiskWriter::take_over(TakeOver order) {
  const bool is_claimer = job_.rank() == order.claimer;
  // Rank 0 may have looked at another directory.
  if (is_claimer && job_.rank() != 0 && order.holds_nothing) {
    const Claim current = directory_->current_claim();
    if (has_heard(current) || !is_of_run(current, job_.run_key()))
      order.predecessors.push_back(current);
  }
  claim_ = order.claim;
  store_.claims.push_back(claim_);
  job_.claims_heard().push_back(claim_);
  // Now any survivor will know the claim for its own job's. And whoever has looked was still in the
  // job after that, so none of the predecessors is the claim of those who went on without it.
  exchange_.barrier();
  std::uint64_t was_overtaken = 0;
  try {
    if (is_claimer) directory_->take_over(claim_, order.predecessors);
  } catch (const Error&) {
    // A process that was left behind may have made a claim since, of which no newcomer has heard.
    if (!order.holds_nothing || job_.generation() == 0 || job_.rank() != 0) throw;
    const Claim current = directory_->current_claim();
    if (current == order.seen || has_heard(current) || !is_of_run(current, job_.run_key())) throw;
    was_overtaken = 1;
  }
  exchange_.add_up_words(std::as_writable_bytes(std::span{&was_overtaken, 1}));
  return was_overtaken == 0;
}

void Keeper::DiskWriter::report_other_directory(Rank claimer) const {
  throw MisuseError(
      concat(directory_->path().string(), " is not the directory that rank ", claimer,
             " sees, or another job has just taken it over. Every process must see "
             "the same directory, so on a cluster it must be on a shared file system"));
}

WrittenCommit Keeper::DiskWriter::gather_written(const HeldCommit& commit,
                                                 const std::vector<Extent>& extents) {
  WrittenCommit written{commit.manifest, claim_, {}};
  for (const Bytes& bytes : exchange_.gather(encode(extents))) {
    std::ranges::copy(decode<std::vector<Extent>>(bytes), std::back_inserter(written.extents));
  }
  written.descriptions = contents_.types().descriptions();
  written.container_names = contents_.types().container_names();
  if (!commit.manifest.later.empty()) {
    written.descriptions.emplace_back();
    written.container_names.emplace_back();
  }
  for (const LaterContainer& later : commit.manifest.later) {
    written.descriptions.push_back(later.is_destroyed ? "" : later.description);
    written.container_names.push_back(later.is_destroyed ? "" : later.given_name);
  }
  if (!store_.options.subfolder.empty()) written.name = store_.options.name;
  return written;
}

void Keeper::DiskWriter::write(const HeldCommit& commit) {
  if (!directory_) return;
  files_ = files_.write_next(*directory_, commit, claim_);
  const WrittenCommit written = gather_written(commit, files_.extents());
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
  OwnFiles files;
  try {
    files = files_.write_next(*directory_, commit, claim_);
  } catch (const Error&) {
    // Rank 0 will find them missing.
  }
  const WrittenCommit written = gather_written(commit, files.extents());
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
  files_ = std::move(files);
  store_.dealt = {};
  if (job_.rank() == 0) directory_->remove_older(claim_);
  return true;
}

}  // namespace relay::state
