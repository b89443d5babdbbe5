#include "state/keeper.hpp"

#include <algorithm>
#include <utility>

#include "job/custody.hpp"
#include "os/log.hpp"
#include "os/text.hpp"
#include "state/repeats.hpp"
#include "state/restorer.hpp"
#include "state/resumer.hpp"

namespace relay::state {

namespace {

void enter_into(Custody& custody, const std::shared_ptr<Store>& store) {
  std::erase_if(custody.stores,
                [&](const auto& known) { return known.expired() || known.lock() == store; });
  custody.stores.push_back(store);
}

}  // namespace

Keeper::Keeper(const std::shared_ptr<Store>& store, Updates& updates, detail::KeptValues values)
    : store_(store),
      job_(updates.job()),
      exchange_(job_, store->options.conveyor, store->spares),
      forecast_(job_, *store),
      contents_(std::make_unique<Contents>(*store, updates, std::move(values))),
      disk_(std::make_unique<DiskWriter>(job_, *store, exchange_, *contents_)),
      committer_(
          std::make_unique<Committer>(job_, *store, exchange_, *contents_, *disk_, forecast_)),
      repeats_(std::make_unique<Repeats>(exchange_, *contents_, *committer_)) {
  times_.note("connecting");
  enter_into(job_.custody(), store);
}

Keeper::~Keeper() = default;

void Keeper::restore() {
  restore_all();
  repeats_->begin_attempt();
}

void Keeper::restore_all() {
  const Time began = Clock::now();
  Restorer restorer{job_, store_, exchange_, *contents_, *disk_, *committer_, times_};
  open_parts();
  restorer.run();
  // It has moved about what a commit does, and planned for as long.
  last_cost_ = (Clock::now() - began) / 2;
  forecast_.begin_phase();
  close_half_of_phase();
}

/// A read would show half of the phase, and a plain phase would add all of itself to that. The
/// marks are in the parts, since those may outlive the State.
void Keeper::close_half_of_phase() {
  const HalfDone& half = committer_->last()->manifest.half_done;
  if (!half.lacks_start()) return;
  for (const std::size_t container : contents_->containers()) {
    const detail::KeptPart& part = *contents_->parts()[container];
    // The attempts of formats 1 to 4 are only in the container that was named.
    if (!part.sent_when_closed && (!half.finished.empty() || container == half.container))
      part.sent_when_closed = part.updates_sent();
  }
  Updates& updates = contents_->updates();
  updates.each_turn_ = [&updates] {
    for (const auto& [number, part] : updates.kept_parts()) {
      if (updates.has_given_up_) return;
      if (!part->sent_when_closed || part->sent_when_closed == part->updates_sent()) continue;
      updates.give_up(Reason::misuse,
                      concat("found that a container got other updates since the last commit, "
                             "which has half of a phase: ",
                             SliceLog::must_resume_alike));
    }
  };
}

void Keeper::open_parts() {
  Updates& updates = contents_->updates();
  for (const auto& [number, part] : updates.kept_parts()) part->sent_when_closed.reset();
  updates.each_turn_ = nullptr;
}

void Keeper::keep_new_containers() {
  for (const std::size_t container : contents_->add_new(exchange_))
    committer_->note_added(container);
  close_half_of_phase();
}

void Keeper::commit(bool ends_a_body) {
  contents_->require_unchanged();
  const Manifest& last = committer_->last()->manifest;
  // A plain phase may take the place of the slices, but an empty one would only drop them.
  if (last.half_done.lacks_start() ||
      (!last.half_done.empty() && !repeats_->find_changes(/*looks_for_writes=*/true).any()))
    throw MisuseError(SliceLog::must_resume_alike);
  forecast_.end_phase();
  commit_phase(/*is_by_call=*/ends_a_body);
  follow_commit();
}

bool Keeper::note_call(const Call& call) {
  return repeats_->note_call(call);
}

void Keeper::undo_what_was_repeated(const Call& call) {
  const Repeats::Undoing undoing = repeats_->judge(call);
  if (!undoing.of_containers && !undoing.of_values) return;
  if (job_.rank() == 0) {
    os::log(os::LogLevel::warn, "undoes the changes before the call that ends with phase ",
            call.end - 1, ", since the last commit has those of an earlier attempt. To skip them, ",
            "test phase() first");
  }
  if (undoing.of_containers) {
    PartCopies spared;
    for (const std::size_t container : undoing.spared)
      spared.emplace(container, *contents_->parts()[container]);
    restore_containers(spared);
  }
  if (undoing.of_values)
    contents_->values().load(detail::Reader{committer_->last()->manifest.values});
}

void Keeper::restore_containers(const PartCopies& spared) {
  Bytes values;
  contents_->values().save(values);
  restore_all();
  contents_->values().load(detail::Reader{values});
  for (const auto& [container, copy] : spared) copy.put_back(job_.rank(), job_.size());
}

void Keeper::run_feed(const detail::Feed& feed) {
  contents_->require_unchanged();
  std::optional<bool> is_witness_alike;
  while (true) {
    try {
      open_parts();
      SliceLog slices{*store_, exchange_, *contents_, *committer_, feed, is_witness_alike};
      Resumer resumer{job_,        *store_,   exchange_,        *contents_,
                      *committer_, forecast_, is_notice_stale_, slices};
      resumer.run(last_cost_, [this] { commit_phase(/*is_by_call=*/true); });
      break;
    } catch (const SliceLog::WitnessVerdict& found) {
      is_witness_alike = found.is_alike;
      restore_containers(found.starts);
      for (const auto& [container, copy] : found.starts) committer_->note_added(container);
    } catch (const Snapshotter::ReplayDiffers&) {
      if (job_.rank() == 0) {
        os::log(os::LogLevel::warn,
                "run_resumable: the slices gave another result than before the loss, so the phase "
                "goes back to its last commit");
      }
      store_->has_failed_replay = true;
      restore_containers({});
    }
  }
  follow_commit();
}

void Keeper::commit_phase(bool is_by_call) {
  const Time began = Clock::now();
  committer_->commit_phase(repeats_->record(is_by_call));
  contents_->updates().note_commit();
  last_cost_ = Clock::now() - began;
}

/// The commit stands, but its call fails if hosts leave here. They take their part of the
/// containers along, so the rest have a whole result only after a restore.
void Keeper::follow_commit() {
  if (committer_->has_leavers()) committer_->see_leavers_off();
  forecast_.begin_phase();
}

bool Keeper::finds_itself_left_behind() {
  return disk_->is_left_behind() && !std::exchange(job_.custody().was_left_behind, true);
}

bool Keeper::finds_a_stray_claim() {
  Claim stray = no_claim;
  try {
    if (!store_->claims.empty()) stray = disk_->find_stray_claim();
  } catch (const std::bad_alloc&) {
    // The error that has led here then stands.
  }
  return stray != no_claim && std::exchange(store_->stray_claim, stray) != stray;
}

std::uint64_t Keeper::phases() const {
  return committer_->phases();
}

}  // namespace relay::state

void relay::detail::reject_use_of_closed_part() {
  throw MisuseError(
      "this container holds half of a phase, from a commit of an earlier release. Call "
      "run_resumable() for that phase before you read it. Keep what the slices need of it as a "
      "value of the State, or let the earlier release finish the phase");
}
