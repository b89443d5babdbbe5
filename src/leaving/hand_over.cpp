#include "leaving/hand_over.hpp"

#include <algorithm>
#include <exception>
#include <map>
#include <new>
#include <optional>
#include <utility>

#include "api/job_access.hpp"
#include "leaving/hand_over_plan.hpp"
#include "os/text.hpp"
#include "relay/base/detail/own_work.hpp"
#include "state/directory.hpp"
#include "state/exchange.hpp"
#include "state/failing.hpp"
#include "state/placement.hpp"
#include "state/repair.hpp"
#include "state/same_files.hpp"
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

/// Without what was inherited for a Checkpoints that the program has destroyed unused.
Stores list_wanted_stores(const Custody& custody) {
  Stores stores = list_stores(custody);
  for (const auto& [lineage, store] : custody.inherited) {
    if (were_checkpoints_destroyed(store->number)) stores.erase(lineage);
  }
  return stores;
}

bool has_commits_only_in_memory(const Store& store) {
  return store.options.directory.empty() && !store.commits.empty();
}

/// No attempt will restore it again, unless the program comes back to it.
bool is_finished(const Store& store) {
  return store.has_run_to_the_end && store.has_outlived_its_attempt;
}

/// Whether it would be an error to lose what the Store holds, if the job goes on.
bool is_needed(const Store& store) {
  const auto has_work = [](const auto& numbered) {
    return !numbered.second.manifest.is_untouched();
  };
  return has_commits_only_in_memory(store) && !store.options.may_start_afresh &&
         !is_finished(store) && std::ranges::any_of(store.commits, has_work);
}

/// The repairs of one try. Nothing is freed until all are done, so a try can be undone.
class Transfers {
 public:
  void carry_out(Exchange& exchange, const Estate& estate, const Censuses& censuses,
                 const std::shared_ptr<Store>& store) {
    const Transfer& begun = all_.emplace_back(Transfer{
        store, estate.manifest,
        agree_on_repair(exchange, censuses, estate.lineage, estate.manifest, estate.repair),
        !std::ranges::binary_search(estate.repair.non_heirs, exchange.job().rank())});
    repair(exchange, *store, begun.manifest, begun.orders);
    if (estate.is_confirmed) store->hold(estate.manifest).is_confirmed = true;
  }

  void settle() {
    for (const Transfer& done : all_) {
      // A leaver may yet have to stay.
      if (done.is_heir) drop_surplus(*done.store, done.manifest, done.orders);
    }
    all_.clear();
  }

  void undo() {
    for (const Transfer& begun : all_) drop_arrivals(*begun.store, begun.manifest, begun.orders);
    all_.clear();
  }

 private:
  struct Transfer {
    std::shared_ptr<Store> store;
    Manifest manifest;
    RepairOrders orders;
    bool is_heir = false;
  };

  std::vector<Transfer> all_;
};

void learn_from(const Estate& estate, Store& store) {
  store.confirmed_phases = std::max(store.confirmed_phases, estate.confirmed_phases);
  if (estate.first_state.serial > store.first_state.serial) {
    store.first_state = Manifest{estate.first_state};
  }
  store.claims = std::vector{estate.claims};
}

std::shared_ptr<Store> inherit(Custody& custody, const Estate& estate) {
  auto store = std::make_shared<Store>();
  store->lineage = estate.lineage;
  store->number = estate.terms.number;
  store->options.copies = estate.terms.copies;
  store->options.may_start_afresh = estate.terms.may_start_afresh;
  store->options.directory = estate.terms.directory;
  store->options.name = estate.terms.name;
  custody.stores.push_back(store);
  custody.inherited[estate.lineage] = store;
  return store;
}

/// An heir that has never restored the Store must be able to pass its proof on.
DirectoryProof proof_of(const Job& job, const Store& store) {
  if (store.directory_proof == DirectoryProof::proven || store.claims.empty())
    return store.directory_proof;
  try {
    const Claim current = Directory{store.options.directory}.current_claim();
    if (std::ranges::count(JobAccess{job}.claims_heard(), current) > 0)
      return DirectoryProof::fresh_claim;
  } catch (const std::runtime_error&) {
    // If the program needs the directory, its next restore reports the trouble.
  }
  return store.directory_proof;
}

Censuses take_census_of(Exchange& exchange, const Stores& stores) {
  std::vector<const Store*> all;
  for (const auto& [lineage, store] : stores) all.push_back(store.get());
  return take_census(exchange, all);
}

Holdings list_holdings(const Job& job, const Custody& custody, const Stores& stores,
                       MergedReports& reports) {
  const bool has_made_more =
      custody.made_at_first > 0 && checkpoints_made() > custody.made_at_first;
  Holdings own{report_stores(custody, JobAccess{job}.first_generation(), checkpoints_made()),
               custody.has_no_room, custody.may_stay,
               has_made_more || JobAccess{job}.lacks_quorum()};
  if (const auto furthest = custody.furthest.lock()) own.furthest = furthest->lineage;
  own.is_slow = custody.is_slow;
  own.place = custody.place.demand();
  own.labels.assign(custody.labels.begin(), custody.labels.end());
  for (const auto& [lineage, store] : stores) {
    const CheckpointOptions& options = store->options;
    own.inventories.push_back(take_inventory(*store, {}, job.rank(), reports));
    own.standings.push_back({{store->number, copies_in(options), options.may_start_afresh,
                              is_finished(*store), options.directory.string(), options.name},
                             is_needed(*store),
                             proof_of(job, *store)});
  }
  return own;
}

HandOverPlan make_plan(const Job& job, const MergedReports& reports) {
  const std::vector<Holdings> by_rank = reports.by_rank<Holdings>();
  HandOverPlan plan = plan_hand_over(by_rank, reports, sites_of(job));
  for (Estate& estate : plan.will.estates) {
    if (estate.claimer != nobody) estate.fresh_claim = draw_claim(JobAccess{job}.run_key());
  }
  for (Rank rank = 0; rank < job.size(); ++rank) {
    if (by_rank[rank].report.is_leaving) plan.will.leavers.push_back(rank);
  }
  return plan;
}

/// No copy of the directory that was made before this has the fresh claim.
void renew_claim(Exchange& exchange, const Estate& estate, Store& store) {
  store.claims.push_back(estate.fresh_claim);
  JobAccess{exchange.job()}.claims_heard().push_back(estate.fresh_claim);
  // Now any survivor will know the claim for its own job's.
  exchange.barrier();
  if (exchange.job().rank() != estate.claimer) return;
  try {
    Directory{store.options.directory}.take_over(estate.fresh_claim, estate.claims);
  } catch (const std::runtime_error&) {
    // The program may be done with the directory. If not, its next restore reports the trouble.
  }
}

/// The restore needs far more than the packed shards, and comes once the leavers have gone. Throws
/// std::bad_alloc if even a low guess at that is refused.
void try_room_for_parts(const Stores& stores, Rank staying) {
  std::uint64_t bytes = 0;
  for (const auto& [lineage, store] : stores) {
    if (is_finished(*store) || store->sharers <= staying) continue;
    const std::uint64_t growth = store->bytes_of_parts / staying * (store->sharers - staying);
    const std::uint64_t freed = store->state == nullptr ? store->bytes_of_parts : 0;
    bytes += (freed + growth) / 8 * 7;
  }
  if (bytes == 0) return;
  // The compiler must not leave the pair out.
  void* volatile const room = ::operator new(bytes);
  ::operator delete(room);
}

HandOver run_epochs(const Job& job, Exchange& exchange, Custody& custody, bool is_leaving,
                    Transfers& transfers) {
  Stores stores = list_stores(custody);
  const Censuses censuses = take_census_of(exchange, stores);
  MergedReports reports;
  report_census(censuses, reports);
  Holdings own = list_holdings(job, custody, stores, reports);
  own.report.is_leaving = is_leaving;
  reports.set_own(encode(own));
  const auto will = decode<HandOverPlan::Will>(
      exchange.consult(std::move(reports),
                       [&](const MergedReports& all) { return encode(make_plan(job, all).will); }));
  for (const Estate& estate : will.estates) {
    std::shared_ptr<Store>& store = stores[estate.lineage];
    if (!store) store = inherit(custody, estate);
    if (custody.inherited.contains(estate.lineage))
      store->has_run_to_the_end = store->has_outlived_its_attempt = estate.terms.is_finished;
    learn_from(estate, *store);
  }
  take_news(custody, will.news);
  custody.place.hear(will.places);
  for (const std::uint64_t label : will.labels) custody.note_label(label);

  for (const Estate& estate : will.estates) {
    const std::shared_ptr<Store>& store = stores.at(estate.lineage);
    if (estate.claimer != nobody) renew_claim(exchange, estate, *store);
    if (estate.manifest.serial != 0) transfers.carry_out(exchange, estate, censuses, store);
  }
  if (will.outcome == HandOver::Outcome::done && will.may_leavers_stay && !will.leavers.empty() &&
      !is_leaving && !custody.has_no_room)
    try_room_for_parts(stores, job.size() - static_cast<Rank>(will.leavers.size()));
  transfers.settle();
  // Once this is done for a leaver, every heir has put its shards into its Store.
  exchange.barrier();
  JobAccess{job}.note_hand_over(will.leavers, will.has_any_declined);
  return {.outcome = will.outcome, .leavers = will.leavers};
}

/// Any error in this process fails the generation. The Exchange that `connect` returns must outlive
/// that failure, or all would be told of an abandoned epoch instead.
HandOver try_epochs(const Job& job, Custody& custody, bool is_leaving, const auto& connect) {
  const detail::OwnWork own;
  StepTimes times;
  HandOver outcome{HandOver::Outcome::interrupted};
  Transfers transfers;
  try {
    Exchange& exchange = connect();
    times.note("connecting");
    if (custody.awaits_catch_up) require_the_jobs_files(exchange, custody);
    outcome = run_epochs(job, exchange, custody, is_leaving, transfers);
    custody.awaits_catch_up = false;
    custody.has_no_room = false;
    times.note("moving");
    times.report(job, "the hand-over");
    return outcome;
  } catch (const EpochFailed&) {
    // The job knows why.
  } catch (const std::bad_alloc&) {
    decline_share(job);
  } catch (const std::exception&) {
    abort_for(job, describe_exception());
  }
  // The leavers may stay after all, and the rest then need their room. After a loss, what has
  // come may be the last copy.
  JobAccess{job}.do_if_there_is_room([&] {
    if (const auto failure = job.failure(); failure && failure->lost.empty()) transfers.undo();
  });
  return outcome;
}

/// Whether the others give up, and so will never ask for the state.
bool has_ended(const Job& job) {
  const std::optional<Failure> failure = job.failure();
  return failure && !is_cured_by_regroup(failure->reason);
}

/// Each try takes a regroup of those that stay, so their limit on regroups bounds the tries.
HandOver try_until_settled(Custody& custody, const std::function<Job()>& regroup) {
  while (true) {
    std::optional<Job> job;
    try {
      job = regroup();
    } catch (const RegroupRefused& refusal) {
      return {HandOver::Outcome::no_heir, refusal.what()};
    }
    HandOver tried = take_part_in_hand_over(*job, custody, /*is_leaving=*/true);
    if (tried.outcome != HandOver::Outcome::interrupted || has_ended(*job)) return tried;
  }
}

/// Whether it is an error to leave after a hand-over that has ended so.
bool would_be_missed(const Custody& custody, HandOver::Outcome outcome) {
  // Only those that lack room are known to go on. Otherwise all may be at the program's end.
  const bool does_job_go_on = outcome == HandOver::Outcome::no_room;
  // Those that try their heirs stay meanwhile.
  return outcome != HandOver::Outcome::done && outcome != HandOver::Outcome::untried_heirs &&
         std::ranges::any_of(list_wanted_stores(custody), [&](const auto& entry) {
           return is_needed(*entry.second) && (does_job_go_on || !entry.second->has_run_to_the_end);
         });
}

}  // namespace

HandOver take_part_in_hand_over(const Job& job, Custody& custody, bool is_leaving) {
  using enum HandOver::Outcome;
  SpareBuffers spares;
  std::optional<Exchange> exchange;
  custody.place.is_in_hand_over = true;
  HandOver tried = try_epochs(job, custody, is_leaving, [&]() -> Exchange& {
    return exchange.emplace(job, ConveyorOptions{}, spares);
  });
  custody.place.is_in_hand_over = false;
  const HandOver::Outcome outcome = tried.outcome;
  if (outcome == done || !is_leaving) return tried;
  if (outcome == interrupted) return {outcome, await_failure(job).message};
  if (outcome == untried_heirs)
    return {outcome, "none of those that stay has been through a restore"};
  if (outcome == no_room) return {outcome, "those that stay have too little memory for it"};
  return {outcome,
          "no process stays in the job that could take it. Give the Checkpoints a directory, so "
          "that a new job can go on. If the work is finished, end without leave(), or destroy the "
          "Checkpoints first"};
}

HandOver hand_over_in_place(Exchange& exchange, Custody& custody, bool is_leaving) {
  return try_epochs(exchange.job(), custody, is_leaving, [&]() -> Exchange& { return exchange; });
}

bool must_hand_over(const Job& job, const Custody& custody, bool has_finished) {
  const auto is_at_risk = [](const auto& entry) {
    return has_commits_only_in_memory(*entry.second);
  };
  const bool leaves_a_phase_to_others =
      !has_finished && !std::ranges::all_of(custody.stores, &std::weak_ptr<Store>::expired);
  return (std::ranges::any_of(list_wanted_stores(custody), is_at_risk) ||
          leaves_a_phase_to_others) &&
         !has_ended(job);
}

void hand_over(const Job& job, Custody& custody, bool has_finished,
               const std::function<Job()>& regroup) {
  if (!must_hand_over(job, custody, has_finished)) return;
  const HandOver tried = try_until_settled(custody, regroup);
  // An abort may have been on its way when this began.
  if (has_ended(job) || !would_be_missed(custody, tried.outcome)) return;
  throw Error(concat("rank ", job.rank(), " (on ", job.host_of(job.rank()),
                     ") has left without handing over its committed state: ", tried.why_not));
}

}  // namespace relay::state
