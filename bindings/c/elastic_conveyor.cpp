#include "elastic_conveyor.hpp"

#include <algorithm>

#include "os/text.hpp"

namespace relay::c {

using detail::Offer;

ElasticConveyor::ElasticConveyor(const Job& job, const ConveyorOptions& options,
                                 std::size_t max_item_bytes, std::size_t assembly_bytes)
    : items_(job, max_item_bytes, options, assembly_bytes) {
  unsent_.reserve(max_item_bytes);
}

/// An item for which there is no room is lost, and what follows it makes no sense. That happens if
/// the processes disagree on the bound, and it must fail the epoch and not only one call.
template <typename Step>
void ElasticConveyor::receive(Step step) {
  if (has_lost_an_item_) return;
  try {
    step();
  } catch (const MisuseError& error) {
    if (phase_ == Phase::idle) throw;
    has_lost_an_item_ = true;
    Job{job()}.abort(error.what(), Reason::misuse);
  }
}

void ElasticConveyor::begin(std::size_t item_bytes, Ending ending) {
  if (item_bytes > items_.max_item_bytes()) {
    throw MisuseError(concat("begin: items of ", item_bytes,
                             " bytes, but this conveyor was made for up to ",
                             items_.max_item_bytes()));
  }
  if (phase_ == Phase::open || phase_ == Phase::closed) {
    throw MisuseError("begin: the last epoch has not ended. Call advance() until it does");
  }
  item_bytes_ = item_bytes;
  // Every later epoch fails too, and the parts of items_ may have stopped at different points.
  if (phase_ == Phase::failed) return;
  items_.begin(ending);
  ending_ = ending;
  phase_ = Phase::open;
  is_at_rest_ = false;
}

Status ElasticConveyor::advance(bool no_more_pushes) {
  if (phase_ == Phase::failed) return Status::failed;
  if (phase_ == Phase::idle) return items_.advance(no_more_pushes);
  if (last_ == Last::just_pulled) last_ = Last::delivered;
  if (no_more_pushes && ending_ == Ending::when_closed) phase_ = Phase::closed;

  receive([&] { items_.serve(); });
  const bool has_sent_all = send_unsent();
  const bool comes_to_rest = has_sent_all && (no_more_pushes || phase_ == Phase::closed);
  const Status status = items_.advance(comes_to_rest);
  is_at_rest_ = comes_to_rest;
  if (status != Status::working) phase_ = status == Status::done ? Phase::idle : Phase::failed;
  return status;
}

bool ElasticConveyor::push(Rank target, const void* item, std::size_t bytes) {
  check_push(target, bytes);
  const Bytes whole{static_cast<const std::byte*>(item), bytes};
  const bool may_offer = phase_ != Phase::failed && send_unsent();
  const Offer offer = may_offer ? items_.offer(target, whole) : Offer::refused;
  if (offer == Offer::started) {
    unsent_.assign(whole.begin(), whole.end());
    unsent_target_ = target;
  }
  ++(offer == Offer::refused ? refused_ : pushed_);
  return offer != Offer::refused;
}

bool ElasticConveyor::pull(void* item, Rank* from, std::size_t bytes) {
  const auto arrival = pull();
  if (!arrival) return false;
  if (arrival->item.size() != bytes) {
    unpull();
    throw MisuseError(concat("pull: the next item has ", arrival->item.size(), " bytes and not ",
                             bytes, ". Use relay_pull_sized()"));
  }
  std::ranges::copy(arrival->item, static_cast<std::byte*>(item));
  if (from != nullptr) *from = arrival->from;
  return true;
}

std::optional<Arrival<ElasticConveyor::Bytes>> ElasticConveyor::pull() {
  if (last_ == Last::put_back) {
    if (!items_.pull_again()) return std::nullopt;
  } else {
    last_ = Last::delivered;
    std::optional<Arrival<Bytes>> arrival;
    receive([&] { arrival = items_.pull(); });
    if (!arrival) return std::nullopt;
    last_arrival_ = *arrival;
  }
  last_ = Last::just_pulled;
  is_at_rest_ = false;
  ++pulled_;
  return last_arrival_;
}

void ElasticConveyor::unpull() {
  if (last_ != Last::just_pulled) {
    throw MisuseError("unpull: it must directly follow a pull that returned an item");
  }
  items_.unpull();
  last_ = Last::put_back;
  --pulled_;
}

Statistics ElasticConveyor::statistics() const {
  Statistics statistics = items_.statistics();
  statistics.pushed = pushed_;
  statistics.refused = refused_;
  statistics.pulled = pulled_;
  statistics.memory_bound_bytes += unsent_.capacity();
  return statistics;
}

/// A large item is accepted before any of it is pushed, which would be too late to object.
void ElasticConveyor::check_push(Rank target, std::size_t bytes) const {
  if (target < 0 || target >= job().size()) {
    throw MisuseError(concat("push: rank ", job().rank(), " pushed to rank ", target,
                             ", but the job's ranks are 0 to ", job().size() - 1));
  }
  if (bytes > items_.max_item_bytes()) {
    throw MisuseError(concat("push: an item of ", bytes,
                             " bytes, but this conveyor was made for up to ",
                             items_.max_item_bytes()));
  }
  if (phase_ == Phase::idle) throw MisuseError("push: no epoch is running. Call begin() first");
  if (phase_ == Phase::closed) {
    throw MisuseError(
        concat("push: rank ", job().rank(), " pushed after advance(true) had closed it"));
  }
  if (phase_ == Phase::open && is_at_rest_) {
    throw MisuseError(concat("rank ", job().rank(), " called advance(true), and then had more to ",
                             "push although it had pulled nothing since"));
  }
}

bool ElasticConveyor::send_unsent() {
  if (unsent_target_ && items_.offer(*unsent_target_, unsent_) == Offer::taken) {
    unsent_target_.reset();
  }
  return !unsent_target_;
}

}  // namespace relay::c
