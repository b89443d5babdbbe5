#include "state/identity.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "os/text.hpp"

namespace relay::state {
namespace {

using Kind = Identity::Kind;

constexpr const char* must_give_the_same = ". All processes must give their State the same one";

void take_up(Store& store, Store& inherited) {
  store.commits = std::move(inherited.commits);
  store.confirmed_phases = inherited.confirmed_phases;
  store.first_state = std::move(inherited.first_state);
  store.claims = std::move(inherited.claims);
}

}  // namespace

StoreReport report_stores(const Custody& custody, int first_generation, std::int64_t made) {
  StoreReport report{
      .first_generation = first_generation, .is_new = custody.is_new, .used = custody.used};
  report.used.is_complete |= first_generation == 0;
  if (!custody.is_new) report.used.extend_to(made);
  for (const auto& [lineage, store] : custody.matched) {
    (store.expired() ? report.destroyed : report.kept).push_back(lineage);
  }
  return report;
}

StoreNews merge_reports(std::span<const StoreReport> by_rank) {
  std::set<std::uint64_t> retired;
  // Those that stay have the last word, and among equals one that keeps a Store.
  for (const bool is_leaving : {true, false}) {
    for (const StoreReport& report : by_rank) {
      if (report.is_leaving == is_leaving)
        retired.insert(report.destroyed.begin(), report.destroyed.end());
    }
    for (const StoreReport& report : by_rank) {
      if (report.is_leaving != is_leaving) continue;
      for (const std::uint64_t lineage : report.kept) retired.erase(lineage);
    }
  }
  // The eldest has heard all that the others have.
  const auto eldest = std::ranges::min_element(by_rank, {}, &StoreReport::first_generation);
  return {eldest->used, {retired.begin(), retired.end()}};
}

void take_news(Custody& custody, const StoreNews& news) {
  custody.used = UsedNumbers{news.used};
  for (const std::uint64_t lineage : news.retired) {
    custody.inherited.erase(lineage);
    const auto own = custody.matched.find(lineage);
    if (own != custody.matched.end() && own->second.expired()) custody.matched.erase(own);
  }
}

Identity identify(const Custody& custody, const Store& store, int first_generation,
                  std::int64_t made) {
  const std::int64_t number = store.number;
  if (store.lineage != 0) return {Kind::restored, store.lineage, number};
  if (first_generation == 0) return {Kind::unused, 0, number};
  // With fewer Checkpoints than the job had made, its program may have skipped some.
  if (made < custody.used.made) return {Kind::unknown, 0, number};
  for (const auto& [lineage, inherited] : custody.inherited) {
    if (inherited->number == number && inherited->options.name == store.options.name)
      return {Kind::inherited, lineage, number};
  }
  // Nor does it follow the job's order if it begins with one that the job has not made.
  const bool is_out_of_step =
      custody.is_new && number > custody.used.made && !custody.inherited.empty();
  const bool is_unused = custody.used.is_complete && !custody.used.is_used(number);
  return {is_unused && !is_out_of_step ? Kind::unused : Kind::unknown, 0, number};
}

Rank choose_witness(std::span<const Identity> by_rank, std::span<const StoreReport> reports) {
  const auto weight_of = [&](Rank rank) {
    return std::pair{by_rank[rank].kind, -reports[rank].first_generation};
  };
  Rank witness = 0;
  for (Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    if (weight_of(rank) > weight_of(witness)) witness = rank;
  }
  for (Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    const Identity& own = by_rank[rank];
    if (own.kind != Kind::restored || own.lineage == by_rank[witness].lineage) continue;
    throw MisuseError(concat("rank ", rank, " restores another Checkpoints than rank ", witness,
                             must_give_the_same));
  }
  return witness;
}

void require_same_number(const Store& store, const Identity& agreed) {
  if (store.lineage != 0 || store.number == agreed.number) return;
  throw MisuseError(concat(
      "it restores number ", store.number, " of its Checkpoints, and the job is at number ",
      agreed.number,
      ". A newcomer must make every Checkpoints in the same order as the others, and find out "
      "from them which is next"));
}

void match(Custody& custody, const std::shared_ptr<Store>& store, const Identity& agreed) {
  if (custody.matched.try_emplace(agreed.lineage, store).first->second.lock() != store) {
    throw MisuseError(concat("it restores a new Checkpoints, and others one that it had before",
                             must_give_the_same));
  }
  custody.used.note_used(agreed.number);
  note_checkpoints_used(store->number);
  if (store->lineage != 0) return;

  // Nothing below can throw.
  custody.furthest = store;
  store->lineage = agreed.lineage;
  if (agreed.kind == Kind::unused) {
    store->confirmed_phases = 0;
    store->is_new = custody.is_new;
    if (!custody.is_new) store->directory_proof = DirectoryProof::presumed;
  } else if (agreed.kind == Kind::unknown) {
    // It may stand for any of these, which would then be out of date.
    custody.inherited.clear();
    custody.used.is_complete = false;
  } else if (const auto inherited = custody.inherited.extract(agreed.lineage)) {
    take_up(*store, *inherited.mapped());
  }
}

}  // namespace relay::state
