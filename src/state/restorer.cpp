#include "state/restorer.hpp"

#include <algorithm>
#include <exception>

#include "job/custody.hpp"
#include "state/earlier_jobs.hpp"
#include "state/identity.hpp"
#include "state/known_manifests.hpp"
#include "state/owners.hpp"
#include "state/placement.hpp"
#include "state/repair.hpp"
#include "state/unique_names.hpp"

namespace relay::state {

using detail::decode;
using detail::encode;
using detail::Reader;

namespace {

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

  static auto fields(auto& self) {
    return std::tie(self.witness, self.identity, self.setup, self.news);
  }
};

Agreement weigh(std::span<const Bytes> testimonies, bool lacks_quorum) {
  std::vector<Identity> identities;
  std::vector<Setup> setups;
  std::vector<StoreReport> reports;
  for (const Bytes& bytes : testimonies) {
    auto testimony = decode<Testimony>(bytes);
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
  return {witness, identity, setups[witness], merge_reports(reports)};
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
  if (store_.lineage != 0 && !job_.custody().names.contains(store_.number))
    require_told_to_resume(store_);
  take_name(job_.custody(), store_);
  contents_.list_parts();
  agree_on_store();
  if (restore_once()) restore_once();
  updates_.are_owners_settled_ = true;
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

void Keeper::Restorer::agree_on_store() {
  Custody& custody = job_.custody();
  const int first_generation = job_.first_generation();
  const std::int64_t made = checkpoints_made();
  if (custody.made_at_first == 0) custody.made_at_first = made;
  if (store_.lineage == 0) store_.is_new = first_generation > 0;
  const Testimony own{identify(custody, store_, first_generation, made), own_setup(),
                      report_stores(custody, first_generation, made)};
  const auto agreed =
      decode<Agreement>(exchange_.consult(encode(own), [&](const std::vector<Bytes>& all) {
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
}

Inventory Keeper::Restorer::own_inventory() {
  Inventory own = take_inventory(store_, own_setup());
  own.first_generation = job_.first_generation();
  if (directory_) drop_out_on_error([&] { disk_.describe_directory(own); });
  own.knows_all_claims = own.commits.empty() && job_.first_generation() == 0;
  if (own.knows_all_claims) own.all_claims = job_.claims_heard();
  own.needs_same_owners = updates_.are_owners_settled_;
  for (const auto& [number, part] : updates_.kept_parts(/*is_scratch=*/true)) {
    own.needs_same_owners |= part->follows_map && !part->is_as_made();
  }
  return own;
}

RestorePlan Keeper::Restorer::make_plan(std::span<const Inventory> inventories) {
  if (directory_) disk_.discard_stale_first_state(inventories);
  const FailureDomains domains = choose_domains(sites_of(job_), copies_in(store_.options));
  const Circumstances job{domains.wide, store_.options, encode_owners(*updates_.partition_map()),
                          domains.narrow};
  RestorePlan plan = plan_restore(inventories, directory_, job);
  // Another job may have published it just before the claim was replaced.
  if (plan.choice.source == Source::disk)
    disk_.take_up({plan.choice.manifest, plan.choice.writer, {}, {}, plan.name});
  // After the choice, which may be a commit whose publisher did not live to sync its name.
  if (directory_) directory_->make_durable();
  return plan;
}

std::pair<RestorePlan::Choice, RestorePlan::Orders> Keeper::Restorer::agree_on_plan() {
  Inventory own = own_inventory();
  leave_out_known_manifests(exchange_, {&own, 1});
  // Only rank 0 has these two.
  std::vector<Inventory> inventories;
  RestorePlan plan;
  // This epoch is the same with or without a directory, so all hear of a difference in it.
  Bytes answer = exchange_.consult(encode(own), [&](const std::vector<Bytes>& all) {
    for (const Bytes& bytes : all) inventories.push_back(decode<Inventory>(bytes));
    require_same_setup(inventories);
    if (directory_) {
      disk_.require_proof(inventories);
      return Bytes{};
    }
    plan = make_plan(inventories);
    return encode(plan.choice);
  });
  if (directory_) {
    // Its host may have an old or empty disk in place of the shared one.
    drop_out_on_error([&] { disk_.claim_directory(inventories); });
    if (job_.rank() == 0) plan = make_plan(inventories);
    answer = exchange_.broadcast(job_.rank() == 0 ? encode(plan.choice) : Bytes{});
  }

  auto choice = decode<RestorePlan::Choice>(answer);
  if (!choice.has_shards()) return {std::move(choice), RestorePlan::Orders{}};
  std::vector<Bytes> orders_by_rank;
  for (const auto& orders : plan.by_rank) orders_by_rank.push_back(encode(orders));
  return {std::move(choice), decode<RestorePlan::Orders>(exchange_.scatter(orders_by_rank))};
}

/// A first state that is not whole is no loss if the program has made the very same again.
FirstContents Keeper::Restorer::agree_on_first_contents(const RestorePlan::Choice& choice) {
  const bool is_made_again = choice.source == Source::first_values;
  if (choice.source != Source::nothing && !is_made_again) {
    const bool is_on_disk = choice.source != Source::memory;
    return {choice.manifest.first_digest, choice.manifest.was_filled || is_on_disk};
  }
  const auto sum_up = [&](const std::vector<Bytes>& by_rank) {
    FirstContents all;
    for (const Bytes& bytes : by_rank) {
      const auto part = decode<FirstContents>(bytes);
      all.digest += part.digest;
      all.is_filled |= part.is_filled;
    }
    if (is_made_again && all.digest != choice.manifest.first_digest &&
        !store_.options.may_start_afresh) {
      throw Error(
          "the committed state is gone: every copy of some of what the first restore had saved was "
          "lost, and the containers have other contents now. Start the job again");
    }
    return encode(all);
  };
  return decode<FirstContents>(exchange_.consult(encode(contents_.sum_up()), sum_up));
}

void Keeper::Restorer::adopt(const RestorePlan::Choice& choice) {
  committer_.go_on_with(choice.next_serial, choice.goes_back, agree_on_first_contents(choice));
  store_.first_state = choice.first_state;
  // A job that goes on from a directory makes no commit of no phases. Its values are still the
  // first ones, since a process that had loaded others would have passed those on.
  if (choice.source == Source::disk && store_.first_state.serial == 0) {
    Manifest first{choice.manifest.serial,    0,  job_.size(), contents_.parts().size(),
                   contents_.types().label(), {}, {}};
    contents_.values().save(first.values);
    store_.first_state = std::move(first);
  }

  // Those that are newer are not whole, and never will be. A sequel may still say who had which
  // keys.
  const std::uint64_t newest = choice.manifest.serial;
  std::erase_if(store_.commits, [&](const auto& numbered) {
    return numbered.first > newest &&
           !(choice.keeps_commit && numbered.second.manifest.is_sequel());
  });
}

bool Keeper::Restorer::restore_once() {
  const auto [choice, orders] = agree_on_plan();
  contents_.align_values(exchange_);
  adopt(choice);
  times_.note("planning");

  Dealer dealer{job_, store_, contents_.parts(), choice, orders.tasks};
  if (choice.source != Source::nothing) {
    contents_.types().require_label_of(choice.manifest);
    contents_.require_same_order(choice.manifest.names);
    contents_.values().load(Reader{choice.manifest.values});
  }
  if (choice.has_shards()) {
    empty_containers(choice);
    if (choice.source != Source::disk) repair(exchange_, store_, choice.manifest, orders.repair);
    times_.note("repairing");
    dealer.deal_out(exchange_, directory_);
    times_.note("dealing");
  }
  // A job that was killed may have left two commits, and there may be no room for a third.
  if (directory_ && job_.rank() == 0) directory_->remove_older(disk_.claim());

  if (choice.keeps_commit) {
    drop_surplus(store_, choice.manifest, orders.repair);
    add_sequel(choice);
  } else {
    commit_anew(choice, dealer);
  }
  times_.note("saving");
  return choice.must_weigh_again;
}

void Keeper::Restorer::empty_containers(const RestorePlan::Choice& choice) {
  store_.spares.clear();
  const detail::SharedPartitionMap map = decode_owners(choice.owners, job_.size());
  updates_.partition_map_ = map;
  for (const bool is_scratch : {false, true}) {
    for (const auto& [number, part] : updates_.kept_parts(is_scratch)) {
      if (part->follows_map) part->follow(map);
    }
  }
  // A little less, or a table that was nearly full would come back twice as large.
  const double share = map->share_of(job_.rank()) * 7 / 8;
  for (std::size_t container = 0; container < contents_.parts().size(); ++container) {
    const auto entries =
        static_cast<double>(choice.entries.empty() ? 0 : choice.entries[container]);
    const auto room = static_cast<std::uint64_t>(entries * share);
    const SavedTable& saved = store_.tables[container];
    const bool has_room = saved.entries <= room + room / 5;
    contents_.parts()[container]->clear(room, has_room ? saved.slot_order : 0);
  }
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
  // What has been dealt out is not freed before the disk has had its turn.
  HeldCommit& commit =
      committer_.saver().save(committer_.start(choice.manifest.phases, choice.half_done),
                              contents_.parts(), nullptr, [] {});
  const bool was_read = choice.source == Source::disk || choice.source == Source::both;
  if (directory_ && !was_read && commit.manifest.is_worth_writing()) {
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
