#include "state/identity.hpp"

#include <algorithm>
#include <iterator>
#include <set>
#include <utility>

#include "os/text.hpp"

namespace relay::state {
namespace {

using Kind = Identity::Kind;

constexpr const char* must_give_the_same = ". All processes must give their State the same one";

std::int64_t skipped_before(const std::pair<const std::int64_t, std::int64_t>& matched) {
  const auto [number, place] = matched;
  return place - number;
}

struct PlaceRange {
  std::int64_t first = 0;
  std::int64_t last = 0;
};

/// A program makes its Checkpoints in one order, but a newcomer's may skip those of earlier stages.
PlaceRange possible_places(const Custody& custody, std::int64_t number, std::int64_t made) {
  const auto later = custody.places.upper_bound(number);
  const std::int64_t fewest =
      later == custody.places.begin() ? 0 : skipped_before(*std::prev(later));
  const std::int64_t most =
      later == custody.places.end() ? custody.used.made - made : skipped_before(*later);
  return {number + fewest, number + std::max(fewest, most)};
}

void take_up(Store& store, Store& inherited) {
  store.commits = std::move(inherited.commits);
  store.confirmed_phases = inherited.confirmed_phases;
  store.first_state = std::move(inherited.first_state);
  store.claims = std::move(inherited.claims);
}

}  // namespace

StoreReport report_stores(const Custody& custody, int first_generation, std::int64_t made) {
  StoreReport report{.first_generation = first_generation, .used = custody.used};
  if (first_generation == 0) {
    report.used.is_complete = true;
    report.used.extend_to(made);
  } else if (!custody.places.empty()) {
    report.used.extend_to(made + skipped_before(*custody.places.rbegin()));
  }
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
  custody.used = UsedPlaces{news.used};
  for (const std::uint64_t lineage : news.retired) {
    custody.inherited.erase(lineage);
    const auto own = custody.matched.find(lineage);
    if (own != custody.matched.end() && own->second.expired()) custody.matched.erase(own);
  }
}

Identity identify(const Custody& custody, const Store& store, int first_generation,
                  std::int64_t made) {
  if (store.lineage != 0) return {Kind::restored, store.lineage, store.place};
  const auto [first, last] = possible_places(custody, store.number, made);
  if (first_generation == 0) return {Kind::unused, 0, first};
  for (const auto& [lineage, inherited] : custody.inherited) {
    if (first == last && inherited->place == first) return {Kind::inherited, lineage, first};
  }
  // A newcomer that begins with more Checkpoints than the job has made does not follow its order.
  const bool is_out_of_step =
      custody.places.empty() && first > custody.used.made && !custody.inherited.empty();
  bool is_unused = custody.used.is_complete && !is_out_of_step;
  for (std::int64_t place = first; place <= last; ++place) {
    is_unused &= !custody.used.is_used(place);
  }
  return {is_unused ? Kind::unused : Kind::unknown, 0, first};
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
    if (own.lineage == 0 || own.lineage == by_rank[witness].lineage) continue;
    const bool is_overruled = own.kind == Kind::inherited &&
                              (by_rank[witness].kind == Kind::restored ||
                               reports[witness].first_generation < reports[rank].first_generation);
    if (is_overruled) continue;
    throw MisuseError(concat("rank ", rank, " restores another Checkpoints than rank ", witness,
                             must_give_the_same));
  }
  return witness;
}

void match(Custody& custody, const std::shared_ptr<Store>& store, const Identity& agreed) {
  if (custody.matched.try_emplace(agreed.lineage, store).first->second.lock() != store) {
    throw MisuseError(concat("it restores a new Checkpoints, and others one that it had before",
                             must_give_the_same));
  }
  custody.places[store->number] = agreed.place;
  custody.used.note_used(agreed.place);
  note_checkpoints_used(store->number);
  if (store->lineage != 0) return;

  // Nothing below can throw.
  store->lineage = agreed.lineage;
  store->place = agreed.place;
  store->is_latecomer = agreed.kind == Kind::inherited || agreed.kind == Kind::restored;
  if (agreed.kind == Kind::unused) {
    store->confirmed_phases = 0;
    if (custody.has_restored) store->directory_proof = DirectoryProof::presumed;
  } else if (agreed.kind == Kind::unknown) {
    // It may stand for any of these, which would then be out of date.
    custody.inherited.clear();
    custody.used.is_complete = false;
  } else if (const auto inherited = custody.inherited.extract(agreed.lineage)) {
    take_up(*store, *inherited.mapped());
  }
}

}  // namespace relay::state
