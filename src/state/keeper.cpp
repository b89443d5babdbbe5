#include "state/keeper.hpp"

#include <utility>
#include <vector>

#include "job/custody.hpp"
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
      contents_(std::make_unique<Contents>(*store, updates, std::move(values))),
      disk_(std::make_unique<DiskWriter>(job_, *store, exchange_, *contents_)),
      committer_(std::make_unique<Committer>(job_, *store, exchange_, *contents_, *disk_)) {
  times_.note("connecting");
  enter_into(job_.custody(), store);
  updates.has_had_state_ = true;
}

Keeper::~Keeper() {
  salvage_unresumed();
  if (store_->keeper == this) store_->keeper = nullptr;
}

void Keeper::restore() {
  store_->keeper = this;
  Restorer restorer{job_, store_, exchange_, *contents_, *disk_, *committer_, times_};
  job_.show_life_during([&] { restorer.run(); });
}

void Keeper::commit() {
  contents_->require_unchanged();
  if (!committer_->last()->manifest.attempts.empty()) throw MisuseError(Resumer::must_resume_alike);
  committer_->commit_phase();
}

/// A write through a reference leaves no other trace.
void Keeper::remember_contents() {
  job_.show_life_during([this] { fingerprints_ = contents_->fingerprints(); });
}

void Keeper::require_nothing_since_commit(std::uint64_t its_phase) try {
  contents_->require_unchanged();
  contents_->align_values(exchange_);
  Bytes values;
  contents_->values().save(values);
  bool is_same = values == committer_->last()->manifest.values;
  for (std::size_t part = 0; part < contents_->parts().size(); ++part)
    is_same &= contents_->parts()[part]->updates_sent() == committer_->sent_at_last_commit(part);
  job_.show_life_during([&] { is_same = is_same && contents_->fingerprints() == fingerprints_; });
  const bool has_committed_again = phases() != its_phase + 1;
  if (is_same && !has_committed_again) return;
  if (has_committed_again) {
    throw MisuseError(
        "a phase has committed again after its own commit() or run_resumable(), and a loss in "
        "between would skip the rest of it. Give each such call a phase of its own");
  }
  throw MisuseError(
      "a phase has changed a kept container or value after its own commit() or run_resumable(), "
      "which a loss would undo for good. Do that before the call, or in a phase of its own");
} catch (const MisuseError&) {
  // Only the State of the last restore still has its commit.
  if (const auto& directory = disk_->directory(); directory && contents_->is_of_last_restore())
    directory->mark_incomplete(committer_->last()->manifest.serial, committer_->last()->writer);
  throw;
}

void Keeper::run_feed(const detail::Feed& feed) {
  contents_->require_unchanged();
  Resumer{job_, *store_, exchange_, *contents_, *committer_}.run(feed);
}

void Keeper::salvage_unresumed() noexcept {
  Resumer{job_, *store_, exchange_, *contents_, *committer_}.salvage_unresumed();
}

bool Keeper::finds_itself_left_behind() {
  return disk_->is_left_behind() && !std::exchange(job_.custody().was_left_behind, true);
}

std::uint64_t Keeper::phases() const {
  return committer_->phases();
}

}  // namespace relay::state
