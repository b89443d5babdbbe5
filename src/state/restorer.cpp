#include "state/restorer.hpp"

#include <algorithm>
#include <array>
#include <exception>
#include <utility>

#include "job/custody.hpp"
#include "state/earlier_jobs.hpp"
#include "state/identity.hpp"
#include "state/owners.hpp"
#include "state/repair.hpp"
#include "state/unique_names.hpp"

namespace relay::state {

using detail::decode;
using detail::encode;
using detail::Reader;

namespace {

// No Store has the lineage 0.
constexpr MergedReports::Key holders_key{.topic = 0};
/// The sums of FirstContents, and of the processes that have added to them.
constexpr MergedReports::Key digest_key{.topic = 1};
constexpr MergedReports::Key filled_key{.topic = 2};
constexpr MergedReports::Key entries_key{.topic = 3};
constexpr MergedReports::Key digested_key{.topic = 4};

void report_contents(const FirstContents& own, MergedReports& reports) {
  reports.add_to_sum(digest_key, own.digest);
  reports.add_to_sum(filled_key, own.is_filled ? 1 : 0);
  reports.add_to_sum(entries_key, own.has_entries ? 1 : 0);
  reports.add_to_sum(digested_key, 1);
}

FirstContents contents_in(const MergedReports& reports) {
  return {reports.sum(digest_key), reports.sum(filled_key) > 0, reports.sum(entries_key) > 0};
}

bool holds_blocks(const Custody& custody) {
  return std::ranges::any_of(custody.stores, [](const std::weak_ptr<Store>& known) {
    const std::shared_ptr<const Store> store = known.lock();
    return store && std::ranges::any_of(store->commits, [](const auto& numbered) {
             return numbered.second.has_blocks();
           });
  });
}

/// What each process says first in a restore.
struct Testimony {
  Identity identity;
  Setup setup;
  StoreReport report;

  static auto fields(auto& self) { return std::tie(self.identity, self.setup, self.report); }
};

/// The identity and the setup are those of the witness.
struct Agreement {
  Rank witness = 0;
  Identity identity = {};
  Setup setup = {};
  StoreNews news = {};
  bool are_blocks_held = false;

  static auto fields(auto& self) {
    return std::tie(self.witness, self.identity, self.setup, self.news, self.are_blocks_held);
  }
};

Agreement weigh(const MergedReports& testimonies, bool lacks_quorum) {
  std::vector<Identity> identities;
  std::vector<Setup> setups;
  std::vector<StoreReport> reports;
  for (Testimony& testimony : testimonies.by_rank<Testimony>()) {
    identities.push_back(testimony.identity);
    setups.push_back(testimony.setup);
    reports.push_back(std::move(testimony.report));
  }
  if (lacks_quorum && std::ranges::all_of(reports, &StoreReport::is_new)) {
    throw Error(
        "only newcomers are left, and without a quorum they can't tell whether the rest of the job "
        "has gone on. If it has not, start a new job");
  }
  const Rank witness = choose_witness(identities, reports);
  Identity identity = identities[witness];
  // At random, since a Checkpoints may meet those of another job.
  if (identity.lineage == 0) identity.lineage = draw_claim(/*run_key=*/0);
  return {witness, identity, setups[witness], merge_reports(reports),
          testimonies.sum(holders_key) > 0};
}

}  // namespace

Keeper::Restorer::Restorer(Job& job, const std::shared_ptr<Store>& store, Exchange& exchange,
                           Contents& contents, DiskWriter& disk, Committer& committer,
                           StepTimes& times)
    : job_(job),
      shared_store_(store),
      store_(*store),
      exchange_(exchange),
      contents_(contents),
      updates_(contents.updates()),
      disk_(disk),
      directory_(disk.directory()),
      committer_(committer),
      times_(times) {}

void Keeper::Restorer::run() {
  times_.resume();
  contents_.count_restore();
  if (store_.untold_error) std::rethrow_exception(store_.untold_error);
  store_.restored_in = job_.generation();
  store_.has_outlived_its_attempt = false;
  if (store_.lineage != 0 && !job_.custody().names.contains(store_.number))
    require_told_to_resume(store_);
  take_name(job_.custody(), store_);
  contents_.list_parts();
  const bool are_blocks_held = agree_on_store();
  if (restore_once(are_blocks_held)) restore_once(/*may_hold_blocks=*/true);
  updates_.owners_->are_settled = true;
  times_.report(job_, "the restore");
}

void Keeper::Restorer::drop_out_on_error(const std::function<void()>& step) {
  try {
    step();
  } catch (const Error& error) {
    if (store_.is_new) job_.drop_out(error.what());
    throw;
  }
}

Setup Keeper::Restorer::own_setup() const {
  return {contents_.types().label(),
          contents_.digest_of_places(),
          copies_in(store_.options),
          static_cast<std::uint16_t>(directory_.has_value()),
          static_cast<std::uint16_t>(store_.options.may_start_afresh),
          checksum_of(store_.options.name),
          store_.options.large_part_bytes};
}

bool Keeper::Restorer::agree_on_store() {
  Custody& custody = job_.custody();
  const int first_generation = job_.first_generation();
  const std::int64_t made = checkpoints_made();
  if (custody.made_at_first == 0) custody.made_at_first = made;
  if (store_.lineage == 0) store_.is_new = first_generation > 0;
  const Testimony own{identify(custody, store_, first_generation, made), own_setup(),
                      report_stores(custody, first_generation, made)};
  MergedReports reports{encode(own)};
  reports.add_to_sum(holders_key, holds_blocks(custody) ? 1 : 0);
  const auto agreed =
      decode<Agreement>(exchange_.consult(std::move(reports), [&](const MergedReports& all) {
        return encode(weigh(all, job_.lacks_quorum()));
      }));
  // Differences among the job's first processes are for rank 0 to tell.
  if (store_.is_new) {
    drop_out_on_error([&] {
      require_same_number(store_, agreed.identity);
      require_same_setup(own.setup, agreed.setup, agreed.witness);
    });
  }
  take_news(custody, agreed.news);
  match(custody, shared_store_, agreed.identity);
  return agreed.are_blocks_held;
}

MergedReports Keeper::Restorer::own_reports(const Censuses& censuses) {
  MergedReports reports;
  report_census(censuses, reports);
  // A job's first restore needs this, and so saves an epoch.
  if (store_.commits.empty() && job_.generation() == 0)
    report_contents(contents_.sum_up(), reports);
  Inventory own = take_inventory(store_, own_setup(), job_.rank(), reports);
  own.first_generation = job_.first_generation();
  if (directory_) drop_out_on_error([&] { disk_.describe_directory(own); });
  own.knows_all_claims = own.commits.empty() && job_.first_generation() == 0;
  if (own.knows_all_claims) own.all_claims = job_.claims_heard();
  own.needs_same_owners = updates_.needs_same_owners();
  reports.set_own(encode(own));
  return reports;
}

RestorePlan Keeper::Restorer::make_plan(std::span<const Inventory> inventories,
                                        const MergedReports& reports) {
  const StoreSummary held = summarize(inventories, reports);
  if (directory_) disk_.discard_stale_first_state(held);
  RestorePlan plan =
      plan_restore(inventories, held, directory_,
                   {store_.options, encode_owners(*updates_.partition_map()),
                    choose_domains(sites_of(job_), copies_in(store_.options)).count()});
  // Another job may have published it just before the claim was replaced.
  if (plan.choice.source == Source::disk) disk_.take_up(plan.written);
  // After the choice, which may be a commit whose publisher did not live to sync its name.
  if (directory_) directory_->make_durable();
  if (plan.choice.source == Source::nothing && reports.sum(digested_key) == inventories.size())
    plan.choice.first_contents = contents_in(reports);
  return plan;
}

RestorePlan Keeper::Restorer::agree_on_plan(const Censuses& censuses) {
  // Only rank 0 has these two.
  std::vector<Inventory> inventories;
  MergedReports reports;
  RestorePlan plan;
  // This epoch is the same with or without a directory, so all hear of a difference in it.
  Bytes answer = exchange_.consult(own_reports(censuses), [&](const MergedReports& all) {
    inventories = all.by_rank<Inventory>();
    require_same_setup(inventories);
    if (directory_) {
      disk_.require_proof(inventories);
      reports = all;
      return Bytes{};
    }
    return encode(make_plan(inventories, all).choice);
  });
  if (directory_) {
    // Its host may have an old or empty disk in place of the shared one.
    drop_out_on_error([&] { disk_.claim_directory(inventories); });
    if (job_.rank() == 0) plan = make_plan(inventories, reports);
    answer = exchange_.broadcast(job_.rank() == 0 ? encode(plan.choice) : Bytes{});
  }
  plan.choice = decode<RestorePlan::Choice>(answer);
  return plan;
}

/// Call it before the repair, which may give an origin a shard that another deals out.
std::vector<Dealer::Task> Keeper::Restorer::agree_on_tasks(const RestorePlan& plan,
                                                           const Censuses& censuses,
                                                           const RepairOrders& orders) {
  const Manifest& manifest = plan.choice.manifest;
  std::vector<Dealer::Task> tasks;
  const auto held = store_.commits.find(manifest.serial);
  if (plan.choice.uses_memory() && held != store_.commits.end()) {
    for (const auto& [shard, bytes] : held->second.shards) {
      if (manifest.origin_of(shard) == held->second.origin) tasks.push_back({shard});
    }
  }
  for (const ShardId shard : orders.orphans) tasks.push_back({shard});
  if (plan.choice.uses_disk()) {
    for (const auto& [shard, extent] : agree_on_readings(plan, censuses))
      tasks.push_back({shard, extent});
  }
  return tasks;
}

std::vector<Reading> Keeper::Restorer::agree_on_readings(const RestorePlan& plan,
                                                         const Censuses& censuses) {
  const RestorePlan::Choice& choice = plan.choice;
  std::vector<ShardsAtHand> at_hand(job_.rank() == 0 ? job_.size() : 0);
  if (choice.is_partly_held) {
    ShardsAtHand own;
    const auto census = censuses.find({store_.lineage, choice.manifest.serial});
    if (choice.uses_memory() && census != censuses.end()) own.in_memory = census->second.shards();
    if (store_.dealt.serial == choice.manifest.serial && store_.dealt.writer == choice.writer) {
      for (const auto& [shard, bytes] : store_.dealt.shards) own.dealt.push_back(shard);
    }
    std::ranges::transform(exchange_.gather(encode(own)), at_hand.begin(), decode<ShardsAtHand>);
  }
  std::vector<Bytes> by_rank;
  if (job_.rank() == 0) {
    for (const std::vector<Reading>& readings : plan_readings(plan.written, at_hand))
      by_rank.push_back(encode(readings));
  }
  return decode<std::vector<Reading>>(exchange_.scatter(by_rank));
}

/// A first state that is not whole is no loss if the program has made the very same again.
FirstContents Keeper::Restorer::agree_on_first_contents(const RestorePlan::Choice& choice) {
  const bool is_made_again = choice.source == Source::first_values;
  if (choice.source != Source::nothing && !is_made_again) {
    const bool is_on_disk = choice.source != Source::memory;
    return {choice.manifest.first_digest, choice.manifest.was_filled || is_on_disk};
  }
  if (choice.first_contents) return *choice.first_contents;
  const auto sum_up = [&](const MergedReports& reports) {
    const FirstContents all = contents_in(reports);
    if (is_made_again && all.digest != choice.manifest.first_digest &&
        !store_.options.may_start_afresh) {
      throw Error(
          "the committed state is gone: every copy of some of what the first restore had saved was "
          "lost, and the containers have other contents now. Start the job again");
    }
    return encode(all);
  };
  MergedReports own;
  report_contents(contents_.sum_up(), own);
  return decode<FirstContents>(exchange_.consult(std::move(own), sum_up));
}

void Keeper::Restorer::adopt(const RestorePlan::Choice& choice) {
  committer_.go_on_with(choice, agree_on_first_contents(choice));
  store_.first_state = choice.first_state;
  if (choice.source == Source::disk) store_.resumed_writer = choice.writer;
  // A job that goes on from a directory makes no commit of no phases. Its values are still the
  // first ones, since a process that had loaded others would have passed those on.
  if (choice.source == Source::disk && store_.first_state.serial == 0) {
    Manifest first{choice.manifest.serial,    0,  job_.size(), choice.manifest.receipts() + 1,
                   contents_.types().label(), {}, {}};
    contents_.values().save(first.values);
    store_.first_state = std::move(first);
  }

  // Those that are newer are not whole, and never will be. A sequel may still say who had which
  // keys.
  const std::uint64_t newest = choice.manifest.serial;
  std::erase_if(store_.commits, [&](const auto& numbered) {
    return numbered.first > newest &&
           !(choice.keeps_commit() && numbered.second.manifest.is_sequel());
  });
}

bool Keeper::Restorer::restore_once(bool may_hold_blocks) {
  Censuses censuses;
  if (may_hold_blocks) censuses = take_census(exchange_, std::array<const Store*, 1>{&store_});
  const RestorePlan plan = agree_on_plan(censuses);
  const RestorePlan::Choice& choice = plan.choice;
  RepairOrders orders;
  if (choice.uses_memory())
    orders = agree_on_repair(exchange_, censuses, store_.lineage, choice.manifest, choice.repair);
  const std::vector<Dealer::Task> tasks = agree_on_tasks(plan, censuses, orders);
  censuses.clear();
  contents_.align_values(exchange_);
  adopt(choice);
  times_.note("planning");

  if (choice.source != Source::nothing) {
    contents_.types().require_label_of(choice.manifest);
    contents_.require_same_order(choice.manifest.names);
    contents_.values().load(Reader{choice.manifest.values});
  }
  if (choice.has_shards()) contents_.take_up(choice);
  std::vector<bool> is_dealt;
  for (const detail::KeptPart* const part : contents_.parts())
    is_dealt.push_back(part != &LaterContainers::stand_in());
  Dealer dealer{job_,   store_, contents_.parts(), std::move(is_dealt), Stage::start_of_phase,
                choice, tasks};
  std::vector<Dealer::Task> set_aside;
  if (choice.has_shards()) {
    follow_owners(choice);
    dealer.make_room(*updates_.partition_map());
    if (choice.uses_memory()) repair(exchange_, store_, choice.manifest, orders);
    times_.note("repairing");
    dealer.deal_out(exchange_, directory_);
    for (const Dealer::Task& task : tasks)
      set_aside.push_back({.shard = task.shard, .bytes = dealer.bytes_of(task, directory_)});
    times_.note("dealing");
  }
  contents_.restored().take(choice, std::move(set_aside));
  // A job that was killed may have left two commits, and there may be no room for a third.
  if (directory_ && job_.rank() == 0) directory_->remove_older(disk_.claim());

  if (choice.keeps_commit()) {
    drop_surplus(store_, choice.manifest, orders);
    add_sequel(choice);
  } else {
    commit_anew(choice, dealer);
  }
  committer_.note_restored_contents(dealer.digests());
  times_.note("saving");
  return choice.must_weigh_again;
}

void Keeper::Restorer::follow_owners(const RestorePlan::Choice& choice) {
  store_.spares.clear();
  updates_.follow_owners(decode_owners(choice.owners, job_.size()));
}

void Keeper::Restorer::add_sequel(const RestorePlan::Choice& choice) {
  HeldCommit started = committer_.start(choice.manifest.phases, choice.half_done);
  started.manifest.sequel_of = choice.manifest.serial;
  const std::uint64_t serial = started.manifest.serial;
  HeldCommit& sequel = store_.commits.insert_or_assign(serial, std::move(started)).first->second;
  // Whoever passes this may go on by the new owners, so all must know those by then.
  exchange_.barrier();
  committer_.confirm(sequel);
}

void Keeper::Restorer::commit_anew(const RestorePlan::Choice& choice, Dealer& dealer) {
  if (choice.first_contents && !choice.first_contents->has_entries) committer_.expect_no_entries();
  // What has been dealt out is not freed before the disk has had its turn.
  HeldCommit started = committer_.start(choice.manifest.phases, choice.half_done);
  if (choice.has_shards()) std::ranges::copy(choice.manifest.later, started.manifest.later.begin());
  HeldCommit& commit = committer_.save_anew(std::move(started));
  if (directory_ && !choice.uses_disk() && commit.manifest.is_worth_writing()) {
    if (choice.is_written || commit.manifest.is_untouched()) {
      disk_.try_to_replace(commit);
    } else {
      disk_.write(commit);
    }
  }
  if (choice.source == Source::both && !disk_.try_to_replace(commit)) dealer.keep_dealt();
  committer_.confirm(commit);
}

}  // namespace relay::state
