#include "state/keeper.hpp"

#include <utility>

#include "job/custody.hpp"
#include "os/log.hpp"
#include "os/text.hpp"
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
          std::make_unique<Committer>(job_, *store, exchange_, *contents_, *disk_, forecast_)) {
  times_.note("connecting");
  enter_into(job_.custody(), store);
}

Keeper::~Keeper() = default;

void Keeper::restore() {
  const Time began = Clock::now();
  Restorer restorer{job_, store_, exchange_, *contents_, *disk_, *committer_, times_};
  job_.show_life_during([&] {
    restorer.run();
    committer_->note_restored_contents();
  });
  // It has moved about what a commit does, and planned for as long.
  last_cost_ = (Clock::now() - began) / 2;
  forecast_.begin_phase();
  guard_half_of_phase();
}

/// A plain phase would add all of itself to that half, and finish() knows nothing of commits.
void Keeper::guard_half_of_phase() {
  const HalfDone& half = committer_->last()->manifest.half_done;
  if (half.empty()) return;
  Updates& updates = contents_->updates();
  if (!guarded_) guarded_ = std::make_shared<SentByNumber>();
  for (const auto& [number, part] : updates.kept_parts()) {
    const std::size_t container = contents_->index_of(*part);
    // The attempts of an earlier release are only in the container that was named.
    const bool has_half =
        half.finished.empty() ? container == half.container : container < contents_->parts().size();
    if (has_half) guarded_->try_emplace(number, part->updates_sent());
  }
  updates.each_turn_ = [&updates, weak = std::weak_ptr{guarded_}] {
    const std::shared_ptr<SentByNumber> guarded = weak.lock();
    if (!guarded || updates.has_given_up_) return;
    for (const auto& [number, part] : updates.kept_parts()) {
      const auto before = guarded->find(number);
      if (before == guarded->end() || before->second == part->updates_sent()) continue;
      return updates.give_up(Reason::misuse,
                             concat("found that a container got other updates since the last "
                                    "commit, which has half of a phase: ",
                                    Resumer::must_resume_alike));
    }
  };
}

void Keeper::keep_new_containers() {
  job_.show_life_during([this] {
    for (const std::size_t container : contents_->add_new(exchange_))
      committer_->note_added(container);
  });
  guard_half_of_phase();
}

void Keeper::commit() {
  contents_->require_unchanged();
  if (!committer_->last()->manifest.half_done.empty())
    throw MisuseError(Resumer::must_resume_alike);
  forecast_.end_phase();
  commit_phase();
  follow_commit();
}

void Keeper::run_feed(const detail::Feed& feed) {
  contents_->require_unchanged();
  try {
    resume(feed);
  } catch (const Snapshotter::ReplayDiffers&) {
    if (job_.rank() == 0) {
      os::log(os::LogLevel::warn,
              "run_resumable: the slices gave another result than before the loss, so the phase "
              "goes back to its last commit");
    }
    store_->has_failed_replay = true;
    // They have what the program did to them before the call.
    Bytes values;
    contents_->values().save(values);
    restore();
    contents_->values().load(detail::Reader{values});
    resume(feed);
  }
}

void Keeper::resume(const detail::Feed& feed) {
  guarded_.reset();
  Resumer resumer{job_,        *store_,   exchange_,        *contents_,
                  *committer_, forecast_, is_notice_stale_, feed};
  try {
    resumer.run(last_cost_, [this] { commit_phase(); });
  } catch (const EpochFailed&) {
    resumer.note_failure();
    throw;
  }
  follow_commit();
}

void Keeper::commit_phase() {
  const Time began = Clock::now();
  committer_->commit_phase();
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

std::uint64_t Keeper::phases() const {
  return committer_->phases();
}

}  // namespace relay::state
