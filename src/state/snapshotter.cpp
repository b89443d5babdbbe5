#include "state/snapshotter.hpp"

#include <algorithm>
#include <array>
#include <limits>
#include <tuple>
#include <utility>

#include "api/job_access.hpp"
#include "state/owners.hpp"

namespace relay::state {

using detail::decode;
using detail::encode;
using detail::Reader;
using detail::Section;

namespace {

/// Losses that come faster than a replay ends must not keep the job from ever committing.
constexpr int most_replays = 2;

struct Testimony {
  bool has_snapshot = false;
  /// By how much its origin is above its rank.
  Rank origin_offset = 0;
  /// Only of one that has it.
  StopMark mark = {};

  static auto fields(auto& self) {
    return std::tie(self.has_snapshot, self.origin_offset, self.mark);
  }
};

struct Verdict {
  StopMark mark;
  /// By their ranks at that stop: those whose snapshots nobody has.
  std::vector<Rank> lost = {};

  static auto fields(auto& self) { return std::tie(self.mark, self.lost); }
};

Verdict weigh(std::span<const Testimony> by_rank, Rank holder) {
  Verdict verdict{by_rank[holder].mark};
  std::vector<bool> is_held(verdict.mark.ranks);
  for (Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    if (by_rank[rank].has_snapshot) is_held.at(rank + by_rank[rank].origin_offset) = true;
  }
  for (Rank origin = 0; origin < verdict.mark.ranks; ++origin) {
    if (!is_held[origin]) verdict.lost.push_back(origin);
  }
  return verdict;
}

}  // namespace

Keeper::Snapshotter::Snapshotter(Job& job, Store& store, Exchange& exchange, Contents& contents,
                                 Committer& committer, const detail::Feed& feed)
    : job_(job),
      store_(store),
      exchange_(exchange),
      contents_(contents),
      committer_(committer),
      feed_(feed) {}

HeldCommit* Keeper::Snapshotter::base() const {
  // A commit that fails may have freed the last, but only once it was whole itself.
  if (committer_.last() == nullptr) return nullptr;
  const Manifest& last = committer_.last()->manifest;
  const auto found = store_.commits.find(last.is_sequel() ? last.sequel_of : last.serial);
  return found == store_.commits.end() ? nullptr : &found->second;
}

Snapshot* Keeper::Snapshotter::own() const {
  HeldCommit* const commit = base();
  return commit != nullptr && commit->snapshot ? &*commit->snapshot : nullptr;
}

Duration Keeper::Snapshotter::try_cost() const {
  constexpr int parts = 32;
  // The first look at a table may have it apply what waits, which any commit would too.
  static_cast<void>(feed_.part->entries());
  const Time began = Clock::now();
  Bytes sample;
  feed_.part->save(job_.rank() % parts, parts, sample);
  // The digest takes up to a third as long again.
  return (Clock::now() - began) * parts * 4 / 3;
}

std::uint64_t Keeper::Snapshotter::digest_of_all() {
  std::uint64_t sum = contents_.digest();
  exchange_.add_up_words(std::as_writable_bytes(std::span{&sum, 1}));
  return sum;
}

StopMark Keeper::Snapshotter::mark(const HalfDone& half_done, const CommitPace& pace) {
  const Manifest& last = committer_.last()->manifest;
  return {{last.serial, half_done.slices - half_done.slices_left()},
          half_done,
          job_.size(),
          feed_.part->follows_map ? last.owners : Bytes{},
          digest_ ? *digest_ : digest_of_all(),
          pace.figures()};
}

void Keeper::Snapshotter::take(const StopMark& mark) noexcept {
  drop();
  HeldCommit* const commit = base();
  if (commit == nullptr) return;
  const auto pack = [&] {
    Snapshot snapshot{mark, job_.rank(), std::vector<Bytes>(shards_per_part)};
    for (std::size_t shard = 0; shard < shards_per_part; ++shard) {
      feed_.part->save(shard, shards_per_part, snapshot.shards[shard]);
      snapshot.shards[shard].shrink_to_fit();
    }
    commit->snapshot = std::move(snapshot);
  };
  // Without it, this process's keys get their updates again, as those of the lost do.
  JobAccess{job_}.do_if_there_is_room(std::cref(pack));
}

void Keeper::Snapshotter::drop() {
  if (HeldCommit* const commit = base()) commit->snapshot.reset();
}

const StopMark* Keeper::Snapshotter::offer(const HalfDone& call) const {
  const Snapshot* const snapshot = own();
  if (snapshot == nullptr || snapshot->replays >= most_replays) return nullptr;
  return snapshot->mark.half_done.is_of_same_call(call) ? &snapshot->mark : nullptr;
}

Keeper::Snapshotter::Replay Keeper::Snapshotter::replay(
    const HalfDone& committed, StopMark::Id id, Rank holder,
    const std::function<void(const WitnessSlice&)>& check) {
  if (own() != nullptr && own()->mark.id != id) drop();
  Snapshot* const snapshot = own();
  Testimony testimony;
  if (snapshot != nullptr) testimony = {true, snapshot->origin - job_.rank()};
  if (job_.rank() == holder) testimony.mark = snapshot->mark;
  auto verdict = decode<Verdict>(exchange_.consult(
      MergedReports{encode(testimony)},
      [&](const MergedReports& all) { return encode(weigh(all.by_rank<Testimony>(), holder)); }));
  const StopMark& mark = verdict.mark;
  check(mark.half_done.witness);
  const Time began = Clock::now();
  if (snapshot != nullptr) ++snapshot->replays;

  load(snapshot);
  make_again(committed, mark.half_done,
             {.ranks = mark.ranks, .lost = verdict.lost, .owner_rule = mark.owner_rule});
  struct {
    std::uint64_t digest;
    Duration time;
  } sums{0, Clock::now() - began};
  sums.digest = contents_.digest();
  exchange_.add_up_words(std::as_writable_bytes(std::span{&sums, 1}));
  if (sums.digest != mark.digest) {
    drop();
    throw ReplayDiffers{};
  }
  if (snapshot != nullptr) snapshot->replays = 0;
  digest_ = mark.digest;
  return {std::move(verdict.mark), sums.time / job_.size()};
}

/// Its entries replace those of the commit. Few have other owners now, unless the job has grown.
void Keeper::Snapshotter::load(const Snapshot* snapshot) {
  const detail::KeptPart& part = *feed_.part;
  exchange_.begin(Exchange::small_cell_bytes,
                  [&](Rank /*from*/, std::uint64_t kind, const Bytes& records) {
                    part.load(detail::all_sections.at(kind), Reader{records});
                  });
  constexpr std::size_t batch_bytes = 1 << 20;
  std::array<std::vector<Bytes>, detail::all_sections.size()> dealt;
  dealt.fill(std::vector<Bytes>(job_.size()));
  std::size_t batched_bytes = 0;
  const auto send_dealt = [&] {
    std::vector<Message> messages;
    for (std::size_t kind = 0; kind < dealt.size(); ++kind) {
      for (Rank owner = 0; owner < job_.size(); ++owner) {
        if (!dealt[kind][owner].empty()) messages.push_back({owner, kind, dealt[kind][owner]});
      }
    }
    exchange_.send_sparse(messages);
    for (const Message& message : messages) Bytes{}.swap(dealt[message.tag][message.target]);
    batched_bytes = 0;
  };
  const auto deal = [&](Section kind, std::string_view plain) {
    if (!plain.empty())
      part.deal(Reader{plain}, {kind, job_.rank(), dealt[static_cast<std::size_t>(kind)]});
    batched_bytes += plain.size();
    if (batched_bytes >= batch_bytes) send_dealt();
    return true;
  };
  if (snapshot != nullptr) {
    for (const Bytes& shard : snapshot->shards) detail::for_each_section(shard, deal);
  }
  send_dealt();
  exchange_.finish();
}

void Keeper::Snapshotter::make_again(const HalfDone& committed, const HalfDone& saved,
                                     const Attempt& attempt) {
  constexpr detail::Tally everything{std::numeric_limits<std::uint64_t>::max()};
  std::vector<detail::Tally> to_skip(attempt.ranks, everything);
  for (const Rank lost : attempt.lost) to_skip[lost] = {};
  const detail::Skips skips{.owners = decode_owners(attempt.owner_rule, attempt.ranks),
                            .left_by_owner = to_skip.data()};

  const HalfDone rest = saved.only_those_beyond(committed);
  const std::span<const Rank> makers = contents_.makers();
  std::uint64_t index = std::ranges::find(makers, job_.rank()) - makers.begin();
  const std::uint64_t left = rest.slices_left();
  for (SlicesLeft unfinished{rest}; index < left && !job_.failure(); index += makers.size())
    feed_.make_slice(unfinished.at(index), {&skips, 1});
  if (contents_.updates().finish() == Status::failed) throw EpochFailed{};
}

}  // namespace relay::state
