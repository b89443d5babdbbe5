#include "state/hand_over.hpp"

#include <algorithm>
#include <exception>
#include <map>
#include <optional>
#include <utility>

#include "os/text.hpp"
#include "state/exchange.hpp"
#include "state/failing.hpp"
#include "state/hand_over_plan.hpp"
#include "state/known_manifests.hpp"
#include "state/placement.hpp"
#include "state/repair.hpp"
#include "state/step_times.hpp"

namespace relay::state {
namespace {

using detail::decode;
using detail::encode;

/// By lineage.
using Stores = std::map<std::uint64_t, std::shared_ptr<Store>>;

Stores list_stores(const Custody& custody) {
  Stores stores;
  for (const std::weak_ptr<Store>& known : custody.stores) {
    const std::shared_ptr<Store> store = known.lock();
    if (store && store->lineage != 0) stores.emplace(store->lineage, store);
  }
  return stores;
}

bool has_commits_only_in_memory(const Store& store) {
  return store.options.directory.empty() && !store.commits.empty();
}

/// Whether it would be an error to lose what the Store holds.
bool is_needed(const Store& store) {
  const auto has_phases = [](const auto& numbered) { return numbered.second.manifest.phases > 0; };
  return has_commits_only_in_memory(store) && !store.options.may_start_afresh &&
         !store.has_run_to_the_end && std::ranges::any_of(store.commits, has_phases);
}

/// A part is entered only with all its shards.
void pass_on_salvage(Exchange& exchange, const Manifest& manifest, const Bequest& bequest,
                     Store& store) {
  std::vector<Message> messages;
  for (const auto& [shard, heir] : bequest.to_send) {
    const SalvagedPart& part =
        store.commits.at(manifest.serial).salvaged.at(manifest.origin_of(shard));
    messages.push_back({static_cast<Rank>(heir), shard, part.shards.at(shard)});
  }
  std::map<Rank, SalvagedPart> arrived;
  for (const Salvage& salvage : bequest.salvaged)
    arrived[static_cast<Rank>(salvage.origin)] = {salvage};
  exchange.begin(Exchange::large_cell_bytes, [&](Rank /*from*/, std::uint64_t shard, Bytes bytes) {
    arrived.at(manifest.origin_of(shard)).shards[shard] = std::move(bytes);
  });
  exchange.send_sparse(messages);
  exchange.finish();
  if (!arrived.empty()) store.hold(manifest).salvaged.merge(arrived);
}

/// Without a Store, a process only passes on the traffic of others.
void carry_out(Exchange& exchange, const Estate& estate, const Bequest& bequest, Store* own) {
  Store none;
  Store& store = own != nullptr ? *own : none;
  store.confirmed_phases = std::max(store.confirmed_phases, estate.confirmed_phases);
  if (estate.first_state.serial > store.first_state.serial) {
    store.first_state = Manifest{estate.first_state};
  }
  repair(exchange, store, estate.manifest, bequest.repair);
  drop_surplus(store, estate.manifest, bequest.repair);
  if (estate.is_confirmed) store.hold(estate.manifest).is_confirmed = true;
  if (estate.sequel.is_sequel()) repair(exchange, store, estate.sequel, bequest.repair_of_sequel);
  pass_on_salvage(exchange, estate.sequel.is_sequel() ? estate.sequel : estate.manifest, bequest,
                  store);
}

Store& inherit(Custody& custody, const Estate& estate) {
  const auto store = std::make_shared<Store>();
  store->lineage = estate.lineage;
  store->claims = estate.claims;
  // Only another hand-over reads these, before the program's own take their place.
  store->options.copies = estate.setup.copies;
  store->options.may_start_afresh =
      estate.setup.may_start_afresh != 0 || estate.setup.has_directory != 0;
  custody.stores.push_back(store);
  custody.inherited = store;
  custody.lineages = 1;
  return *store;
}

/// Returns whether every commit that this process needs has an heir.
bool run_epochs(const Job& job, Exchange& exchange, Custody& custody, bool is_leaving) {
  const Stores stores = list_stores(custody);
  Holdings own{.is_leaving = is_leaving, .is_new = custody.lineages == 0};
  for (const auto& [lineage, store] : stores) {
    const CheckpointOptions& options = store->options;
    own.inventories.push_back(take_inventory(
        *store, {.copies = options.copies,
                 .has_directory = static_cast<std::uint16_t>(!options.directory.empty()),
                 .may_start_afresh = static_cast<std::uint16_t>(options.may_start_afresh)}));
  }
  leave_out_known_manifests(exchange, own.inventories);
  std::vector<Holdings> by_rank;
  for (const Bytes& bytes : exchange.gather(encode(own))) {
    by_rank.push_back(decode<Holdings>(bytes));
  }
  const HandOverPlan plan =
      job.rank() == 0 ? plan_hand_over(by_rank, nodes_of(job)) : HandOverPlan{};
  std::vector<Bytes> bequests_by_rank;
  for (const auto& bequests : plan.by_rank) bequests_by_rank.push_back(encode(bequests));
  const auto estates = decode<std::vector<Estate>>(exchange.broadcast(encode(plan.estates)));
  const auto bequests = decode<std::vector<Bequest>>(exchange.scatter(bequests_by_rank));

  bool is_all_taken = true;
  for (std::size_t index = 0; index < estates.size(); ++index) {
    const Estate& estate = estates[index];
    const auto found = stores.find(estate.lineage);
    Store* store = found != stores.end() ? found->second.get() : nullptr;
    if (estate.goes_to_newcomers && own.is_new && !is_leaving) store = &inherit(custody, estate);
    if (estate.has_heirs) {
      carry_out(exchange, estate, bequests[index], store);
    } else if (store != nullptr && is_needed(*store)) {
      is_all_taken = false;
    }
  }
  // Once this is done for a leaver, every heir has put its shards into its Store.
  exchange.barrier();
  return is_all_taken;
}

/// Nothing if the job has failed. An error in this process aborts it.
std::optional<bool> try_epochs(const Job& job, Custody& custody, bool is_leaving) {
  StepTimes times;
  SpareBuffers spares;
  // It outlives the abort, or all would be told of an abandoned epoch instead.
  std::optional<Exchange> exchange;
  try {
    exchange.emplace(job, ConveyorOptions{}, spares);
    times.note("connecting");
    const bool is_all_taken = run_epochs(job, *exchange, custody, is_leaving);
    times.note("moving");
    times.report(job, "the hand-over");
    return is_all_taken;
  } catch (const EpochFailed&) {
    return std::nullopt;
  } catch (const std::exception&) {
    abort_for(job, describe_exception());
    return std::nullopt;
  }
}

/// Whether the others give up, and so will never ask for the state.
bool has_ended(const Job& job) {
  const std::optional<Failure> failure = job.failure();
  return failure && !is_cured_by_regroup(failure->reason);
}

/// Returns why not, if the commits could not be handed over.
std::optional<std::string> try_until_settled(Custody& custody,
                                             const std::function<Job()>& regroup) {
  for (int tries_left = RecoveryOptions{}.max_regroups;; --tries_left) {
    std::optional<Job> job;
    try {
      job = regroup();
    } catch (const RegroupRefused& refusal) {
      return refusal.what();
    }
    const auto [outcome, why_not] = take_part_in_hand_over(*job, custody, /*is_leaving=*/true);
    if (outcome == HandOver::Outcome::done) return std::nullopt;
    if (outcome != HandOver::Outcome::interrupted || has_ended(*job) || tries_left == 0)
      return why_not;
  }
}

}  // namespace

HandOver take_part_in_hand_over(const Job& job, Custody& custody, bool is_leaving) {
  const std::optional<bool> is_all_taken = try_epochs(job, custody, is_leaving);
  if (!is_all_taken) return {HandOver::Outcome::interrupted, job.failure().value().message};
  custody.awaits_catch_up = false;
  if (*is_all_taken) return {};
  return {HandOver::Outcome::no_heir,
          "no process stays in the job that could take it. Give the Checkpoints a directory, so "
          "that a new job can go on. If the work is finished, end without leave(), or destroy the "
          "Checkpoints first"};
}

bool must_hand_over(const Job& job, const Custody& custody, bool has_finished) {
  const auto is_at_risk = [](const auto& entry) {
    return has_commits_only_in_memory(*entry.second);
  };
  const bool leaves_a_phase_to_others =
      !has_finished && !std::ranges::all_of(custody.stores, &std::weak_ptr<Store>::expired);
  return (std::ranges::any_of(list_stores(custody), is_at_risk) || leaves_a_phase_to_others) &&
         !has_ended(job);
}

bool would_be_missed(const Custody& custody) {
  return std::ranges::any_of(list_stores(custody),
                             [](const auto& entry) { return is_needed(*entry.second); });
}

void hand_over(const Job& job, Custody& custody, bool has_finished,
               const std::function<Job()>& regroup) {
  if (!must_hand_over(job, custody, has_finished)) return;
  const std::optional<std::string> why_not = try_until_settled(custody, regroup);
  // An abort may have been on its way when this began.
  if (!why_not || has_ended(job) || !would_be_missed(custody)) return;
  throw Error(concat("rank ", job.rank(), " (on ", job.host_of(job.rank()),
                     ") has left without handing over its committed state: ", *why_not));
}

}  // namespace relay::state
