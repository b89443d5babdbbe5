#include "state/repeats.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "os/log.hpp"

namespace relay::state {
namespace {

bool is_amid_call(const Manifest& commit, bool is_resumable) {
  return commit.call.is_resumable == is_resumable && commit.call.end > commit.phases;
}

bool has_ended_plain_loop(const Manifest& commit) {
  return !commit.call.is_resumable && commit.call.end == commit.phases;
}

void add_up(Exchange& exchange, auto sums) {
  exchange.add_up_words(std::as_writable_bytes(sums));
}

}  // namespace

/// Of one container since the restore. All but the last count processes.
struct Keeper::Repeats::Traces {
  std::uint64_t changed = 0;
  std::uint64_t changed_at_first = 0;
  std::uint64_t opened_at_first = 0;
  /// As in a Fingerprint, if it has changed or was opened at first.
  std::uint64_t digest = 0;

  bool is_touched() const { return changed + opened_at_first > 0; }
};

Keeper::Repeats::Repeats(Store& store, Exchange& exchange, Contents& contents, Committer& committer)
    : store_(store), exchange_(exchange), contents_(contents), committer_(committer) {}

void Keeper::Repeats::note_references() {
  for (const auto& [number, part] : contents_.updates().kept_parts())
    record_.follows_changes |= part->was_opened.is_set();
}

void Keeper::Repeats::begin_attempt() {
  const bool may_have_references = record_.follows_changes;
  record_ = last().call;
  record_.follows_changes |= may_have_references;
  restored_phases_ = last().phases;
}

bool Keeper::Repeats::note_call(const Call& call) {
  // Python makes a call for each phase of a resumable loop, which then still counts as one.
  if (!call_.is_resumable || call.end > call_.end) call_ = call;
  const std::uint64_t phases = committer_.phases();
  const bool is_first = calls_++ == 0;
  contents_.find_new_parts();
  for (const std::size_t container : contents_.containers()) {
    const bool was_opened = contents_.parts()[container]->was_opened.is_set();
    record_.follows_changes |= was_opened || committer_.has_sent_updates(container);
    if (is_first && was_opened) opened_at_first_.insert(container);
  }
  if (phases != restored_phases_) {
    record_.values = contents_.digest_of_values();
    return false;
  }
  if (call.is_resumable) return phases > 0 && (call.end <= phases || is_amid_call(last(), true));

  if (is_first) changed_at_first_ = find_own_changes(/*looks_for_writes=*/true);
  if (call.end > phases) {
    if (!std::exchange(has_entered_, true)) return true;
    record_.values = contents_.digest_of_values();
    return false;
  }
  // Some processes may pass over a loop that others skip, so it takes no epoch without need.
  if (call.end < phases || !has_ended_plain_loop(last())) return false;
  if (last().call.follows_changes) return true;
  if (are_values_reset()) contents_.values().load(detail::Reader{last().values});
  return false;
}

CallRecord Keeper::Repeats::record(bool is_by_call) const {
  CallRecord record = record_;
  const bool is_known = is_by_call && call_.end != store_.end_of_broken_loop;
  record.end = is_known ? call_.end : 0;
  record.is_resumable = is_known && call_.is_resumable;
  return record;
}

std::set<std::size_t> Keeper::Repeats::find_own_changes(bool looks_for_writes) {
  contents_.find_new_parts();
  std::set<std::size_t> changed;
  for (const std::size_t container : contents_.containers()) {
    if (looks_for_writes ? !committer_.is_as_committed(container)
                         : committer_.has_sent_updates(container))
      changed.insert(container);
  }
  return changed;
}

bool Keeper::Repeats::have_values_changed() const {
  return contents_.digest_of_values() != checksum_of(last().values);
}

bool Keeper::Repeats::are_values_reset() const {
  return have_values_changed() && contents_.digest_of_values() == last().call.values;
}

Keeper::Repeats::Changes Keeper::Repeats::find_changes(bool looks_for_writes) {
  Changes changes{.of_containers = find_own_changes(looks_for_writes).size(),
                  .of_values = have_values_changed() ? 1U : 0U};
  add_up(exchange_, std::span{&changes, 1});
  return changes;
}

Keeper::Repeats::Undoing Keeper::Repeats::judge(const Call& call) {
  if (!call.is_resumable) return judge_plain(call);
  contents_.require_unchanged();
  // A program may skip many calls, and to find a write takes a pass over each container.
  const Changes changes = find_changes(calls_ == 1 || call.end >= committer_.phases());
  return {.of_values = changes.any(), .of_containers = changes.of_containers > 0};
}

/// By container. The same epoch sums the objections.
std::vector<Keeper::Repeats::Traces> Keeper::Repeats::agree_on_traces(std::uint64_t& objections) {
  const std::set<std::size_t> changed = calls_ == 1 ? changed_at_first_ : find_own_changes(true);
  std::vector<Traces> all;
  for (std::size_t container = 0; container < contents_.parts().size(); ++container) {
    all.push_back({changed.count(container), changed_at_first_.count(container),
                   opened_at_first_.count(container)});
  }
  all.push_back({.changed = objections});
  add_up(exchange_, std::span{all});
  objections = all.back().changed;
  all.pop_back();
  if (std::ranges::none_of(all, &Traces::is_touched)) return all;

  std::vector<std::uint64_t> digests(all.size());
  for (const std::size_t container : contents_.containers()) {
    if (all[container].is_touched())
      digests[container] = fingerprint_of(*contents_.parts()[container]).digest;
  }
  add_up(exchange_, std::span{digests});
  for (std::size_t container = 0; container < all.size(); ++container)
    all[container].digest = digests[container];
  return all;
}

bool Keeper::Repeats::note_setting(std::size_t container, const Traces& traces,
                                   bool starts_the_work) {
  if (traces.changed_at_first + traces.opened_at_first == 0) return false;
  const auto preset = std::ranges::find(record_.presets, container, &Preset::container);
  if (preset == record_.presets.end()) {
    if (starts_the_work) record_.presets.push_back({container, traces.digest});
    return traces.changed_at_first > 0;
  }
  const bool is_constant = preset->digest == contents_.restored().digest_of(container);
  const bool is_replaced =
      traces.opened_at_first > 0 ||
      contents_.parts()[container]->stored_type().operation == detail::stored_name_of<Assign>();
  const bool is_setting = traces.changed_at_first > 0 && is_constant && is_replaced;
  if (is_setting || starts_the_work) preset->digest = traces.digest;
  return is_setting;
}

Keeper::Repeats::Undoing Keeper::Repeats::judge_plain(const Call& call) {
  const bool is_skipped = call.end <= committer_.phases();
  // After a break, the next loop may have the same end, and what precedes it is new work.
  const bool may_be_the_next = call.may_break_off && !is_skipped &&
                               (call.end == store_.end_of_broken_loop ||
                                call.end == std::numeric_limits<std::uint64_t>::max() ||
                                (have_values_changed() && !are_values_reset()));
  std::uint64_t objections = may_be_the_next || call.end != last().call.end ? 1 : 0;
  const std::vector<Traces> by_container = agree_on_traces(objections);
  const bool has_begun = objections == 0 && !last().call.is_resumable;

  Undoing undoing{.of_values = has_begun && are_values_reset()};
  for (const std::size_t container : contents_.containers()) {
    const Traces& traces = by_container[container];
    const bool is_setting = note_setting(container, traces, calls_ == 1 && !has_begun);
    const bool is_as_saved = contents_.parts()[container]->is_digest_exact &&
                             traces.digest == contents_.restored().digest_of(container);
    if (contents_.later().is_new_in_phase(container) || (is_setting && !is_as_saved)) {
      undoing.spared.push_back(container);
    } else if (has_begun && traces.changed > 0 && !is_as_saved) {
      undoing.of_containers = true;
    }
  }
  const bool keeps_other_values = have_values_changed() && !undoing.of_values;
  if (!has_begun || keeps_other_values) record_.values = contents_.digest_of_values();
  if (has_begun && keeps_other_values && exchange_.job().rank() == 0) {
    os::log(os::LogLevel::warn, "goes on with other values than the last commit has, since the ",
            "program has changed them before the call that ends with phase ", call.end - 1,
            ". Unless each attempt must make that change, test phase() first");
  }
  return undoing;
}

}  // namespace relay::state
