// P1, P2 and P3: what was pulled against what was pushed, pair by pair and epoch by epoch.
#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "check/check.hpp"

namespace chaos {
namespace {

using relay::Status;

class EpochCheck {
 public:
  EpochCheck(const History& history, const Generation& generation, int number, Report& report)
      : history_(history), generation_(generation), number_(number), report_(report) {
    for (const Member& member : generation.members) {
      const bool has_begun = member.stint != nullptr && std::ssize(member.stint->epochs) >= number;
      const Epoch* const epoch = has_begun ? &member.stint->epochs[number - 1] : nullptr;
      epochs_.push_back(epoch);
      if (epoch != nullptr && epoch->outcome == Status::done) {
        first_done_at_ = std::min(first_done_at_, epoch->ended_at);
      }
    }
  }

  void run() {
    for (Rank target = 0; target < generation_.size(); ++target) {
      if (!is_trusted(target)) continue;
      if (is_done()) check_was_finished(target);
      if (epochs_[target] == nullptr) continue;
      report_.items_delivered += epochs_[target]->delivered;
      for (Rank sender = 0; sender < generation_.size(); ++sender) {
        if (is_trusted(sender)) check_pair(sender, target);
      }
    }
    report_.epochs_done += is_done() ? 1 : 0;
  }

 private:
  bool is_done() const { return first_done_at_ != never; }

  bool is_trusted(Rank rank) const {
    const Member& member = generation_.members[rank];
    return member.process != nullptr && member.destroyed.earliest == never;
  }

  void check_pair(Rank sender, Rank target) {
    const Epoch* const sent = epochs_[sender];
    const Count pushed = sent != nullptr ? sent->pushed[target] : 0;
    const Count pulled = epochs_[target]->pulled[sender];
    // A kill may come between a push and its count.
    const bool may_lag = sent != nullptr && sent->closed_at == never && sent->ended_at == never;
    if (pulled > pushed + (may_lag ? 1 : 0)) {
      add("P1", target, fmt::format("pulled {} items of {} from rank {}", pulled, pushed, sender));
    } else if (pulled < pushed && is_done()) {
      // If the target itself was told `done`, the items will never come.
      add(epochs_[target]->outcome == Status::done ? "P1" : "P3", target,
          fmt::format("pulled only {} items of {} from rank {}, but the epoch was done", pulled,
                      pushed, sender));
    }
  }

  void check_was_finished(Rank rank) {
    const Epoch* const epoch = epochs_[rank];
    if (epoch == nullptr || epoch->closed_at == never) {
      return add("P3", rank, "never closed, but the epoch was done");
    }
    const auto pulled = std::accumulate(epoch->pulled.begin(), epoch->pulled.end(), 0ULL);
    const Seconds lateness = std::max(epoch->closed_at, epoch->delivered_at) - first_done_at_;
    if (epoch->delivered != pulled) {
      add("P3", rank, "did not call advance() after its last pull, but the epoch was done");
    } else if (lateness > history_.clock_skew()) {
      add("P3", rank, fmt::format("was still at work {:.6f} s after the first done", lateness));
    }
  }

  void add(const char* promise, Rank rank, const std::string& text) {
    report_.add(promise,
                fmt::format("in epoch {}, {} {}", number_, name_member(generation_, rank), text));
  }

  const History& history_;
  const Generation& generation_;
  int number_;
  Report& report_;
  /// By rank. Null for those that never began it.
  std::vector<const Epoch*> epochs_;
  Seconds first_done_at_ = never;
};

Finding classify(const Stray& stray, const Stint& stint) {
  const Item& item = stray.item;
  if (item.seal != item.seal_for(stray.from, stint.rank)) {
    return {"P1", "an item that was altered, or was not that sender's or not for it"};
  }
  if (item.epoch != static_cast<std::uint16_t>(stray.epoch) ||
      item.generation != static_cast<std::uint8_t>(stint.lineup->generation)) {
    return {"P1", fmt::format("an item of epoch {} of generation {}", item.epoch, item.generation)};
  }
  if (item.sequence < stray.expected) return {"P1", fmt::format("item {} again", item.sequence)};

  const std::vector<Count>& pulled = stint.epochs.at(stray.epoch - 1).pulled;
  if (pulled.at(stray.from) > stray.expected) {
    return {"P2", fmt::format("item {} before item {}", item.sequence, stray.expected)};
  }
  return {"P1", fmt::format("item {}, but never item {}", item.sequence, stray.expected)};
}

}  // namespace

void check_delivery(const History& history, const Generation& generation, Report& report) {
  std::size_t epoch_count = 0;
  for (const Member& member : generation.members) {
    if (member.stint == nullptr) continue;
    epoch_count = std::max(epoch_count, member.stint->epochs.size());
    for (const Stray& stray : member.stint->strays) {
      const Finding finding = classify(stray, *member.stint);
      report.add(finding.promise, fmt::format("in epoch {}, {} pulled from rank {} {}", stray.epoch,
                                              name_member(generation, member.stint->rank),
                                              stray.from, finding.text));
    }
  }
  for (std::size_t number = 1; number <= epoch_count; ++number) {
    EpochCheck{history, generation, static_cast<int>(number), report}.run();
  }
}

}  // namespace chaos
