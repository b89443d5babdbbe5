// Runs phases of updates on every kind of container at once, with a ledger for each. Keys and
// elements name their sender, so what a container holds can be set against what each one gave.
#include "phases.hpp"

#include <algorithm>
#include <array>
#include <functional>
#include <random>
#include <vector>

#include "epoch.hpp"
#include "member.hpp"
#include "relay/relay.hpp"

namespace audit {
namespace {

using relay::Rank;

enum Kind : Word { array, combined, map, visits, lists, letters, parcels, kind_count };

constexpr Word keys_a_sender = 2000;
constexpr Word list_count = 101;
constexpr Word table_size = 10'007;
constexpr std::size_t max_parcel_bytes = 150'000;
/// All that can exist at once fit the default overflow cap, so not even a pause may fill it.
constexpr Word max_walks = 200;
constexpr Word walk_length = 12;
/// Lists and answers take memory, so a flood stops adding to them.
constexpr Word max_kept = 200'000;

/// The sequence counts what one sender gave to one list or one target in a round.
struct Numbered {
  std::uint32_t sender;
  std::uint32_t round;
  Word sequence;
};

struct Step {
  Word origin;
  Word state;
  Word steps_left;

  Word key() const { return origin * keys_a_sender + state % keys_a_sender; }
  Step next() const { return {origin, mix(state, 1), steps_left - 1}; }
};

/// Makes an update that lands on the wrong key show in the sums.
Word weight_of(Word key) {
  return 1 + mix(key, 0) % 1000;
}

std::vector<std::byte> make_parcel(Word round, Rank sender, Word sequence) {
  const Word key = mix(mix(round, sender), sequence);
  const Word limit = key % 16 == 0 ? max_parcel_bytes : 70;
  std::vector<std::byte> parcel(std::min(limit, mix(key, 1) % (limit + limit / 4)));
  for (Word index = 0; index < parcel.size(); ++index) {
    parcel[index] = static_cast<std::byte>(key * (index + 1) >> 56);
  }
  return parcel;
}

/// So little that large parcels have to ask for room.
relay::UpdateOptions scarce_assembly(Word parcels) {
  relay::UpdateOptions options;
  options.assembly_bytes = parcels * max_parcel_bytes;
  return options;
}

class AllContainers : public Containers {
 public:
  AllContainers(const relay::Job& job, Word seed, Word assembly_parcels, Books& record)
      : job_(job),
        record_(record),
        random_(mix(seed, job.rank())),
        assembly_parcels_(assembly_parcels) {
    table_.local().fill([](Word index) { return mix(index, 2); });
  }

  relay::Status run_phase(Word round, Mode mode, const std::function<bool()>& floods) override {
    round_ = round;
    open_ledgers();
    const Word quota = random_() % 4 == 0 ? 0 : random_() % (mode == Mode::brief ? 10 : 5000);
    for (Word turn = 0; (turn < quota || floods()) && !updates_.failure(); ++turn) update(turn);

    const relay::Status status = updates_.finish();
    const Word ended_ns = now_ns();
    read_counters(array, array_);
    read_counters(combined, combined_);
    read_counters(map, map_);
    read_counters(visits, visits_);
    read_lists();
    for (const Ledger& ledger : ledgers_) {
      ledger.head->ended_ns = ended_ns;
      ledger.head->status = static_cast<Word>(status);
    }
    if (status == relay::Status::done && gather_.take_answers() != std::exchange(answers_, {})) {
      record_.complain("updates", "a gather's answers are wrong, or out of order");
    }
    return status;
  }

  relay::Failure confirm_failure() override {
    relay::Failure failure = updates_.failure().value();
    array_.add(0, 1);
    if (updates_.finish() != relay::Status::failed) {
      record_.complain("updates", "a phase was done after one had failed");
    }
    return failure;
  }

 private:
  void open_ledgers() {
    for (Word kind = 0; kind < kind_count; ++kind) {
      ledgers_[kind] = record_.open_ledger({size_, Word(job_.generation()), round_, kind});
      if (kind <= lists) std::ranges::fill(ledgers_[kind].delivered, unread);
    }
    list_lengths_ = {};
  }

  void update(Word turn) {
    add(array, array_, random_() % keys_a_sender);
    add(combined, combined_, random_() % (turn % 3 == 0 ? 4 : keys_a_sender));
    add(map, map_, random_() % keys_a_sender);
    const auto target = static_cast<Rank>(turn % 3 == 0 ? round_ % size_ : random_() % size_);
    letters_.send(target, numbered(ledgers_[letters].accepted[target]++));
    if (turn % turns_a_parcel_ == 0) {
      parcels_.send(target, make_parcel(round_, job_.rank(), ledgers_[parcels].accepted[target]++));
    }
    if (turn < max_walks) start_walk();
    if (turn < max_kept) append_and_ask();
  }

  void add(Kind kind, auto& counters, Word own_key) {
    const Word key = job_.rank() * keys_a_sender + own_key;
    const Word amount = 1 + random_() % 3;
    ledgers_[kind].accepted[counters.owner(key)] += amount * weight_of(key);
    counters.add(key, amount);
  }

  void append_and_ask() {
    const Word list = random_() % list_count;
    ++ledgers_[lists].accepted[lists_.owner(list)];
    lists_.append(list, numbered(list_lengths_[list]++));
    const Word index = random_() % table_size;
    answers_.push_back(mix(index, 2));
    gather_.ask(index);
  }

  /// The whole walk is booked here, so `done` must cover what handlers send.
  void start_walk() {
    const Step first{Word(job_.rank()), random_(), walk_length};
    for (Step step = first; step.steps_left > 0; step = step.next()) {
      ledgers_[visits].accepted[visits_.owner(step.key())] += weight_of(step.key());
    }
    walks_.send(static_cast<Rank>(first.state % size_), first);
  }

  void walk_on(const Step& step) {
    visits_.add(step.key(), 1);
    const Step next = step.next();
    if (next.steps_left > 0) walks_.send(static_cast<Rank>(next.state % size_), next);
  }

  void take_letter(const Numbered& letter, Rank from) {
    const Word due = note_delivery(letters, from);
    if (Rank(letter.sender) != from || letter.round != round_ || letter.sequence != due) {
      record_.complain("updates", "a mailbox's item is not the one that was due");
    }
  }

  void take_parcel(std::span<const std::byte> parcel, Rank from) {
    record_.note_progress();
    if (!std::ranges::equal(parcel, make_parcel(round_, from, note_delivery(parcels, from)))) {
      record_.complain("updates", "an item of variable size is not the one that was due");
    }
  }

  Word note_delivery(Kind kind, Rank from) {
    ledgers_[kind].head->last_delivery_ns = now_ns();
    return ledgers_[kind].delivered[from]++;
  }

  /// Counters carry over from phase to phase, so the ledger gets their growth.
  void read_counters(Kind kind, const auto& counters) {
    std::vector<Word> sums(size_);
    counters.local().for_each(
        [&](Word key, Word value) { sums.at(key / keys_a_sender) += value * weight_of(key); });
    earlier_sums_[kind].resize(size_);
    std::ranges::transform(sums, earlier_sums_[kind], ledgers_[kind].delivered.begin(),
                           std::minus{});
    earlier_sums_[kind] = sums;
  }

  void read_lists() {
    std::vector<Word> totals(size_);
    for (std::vector<Numbered>& list : lists_.local().values()) {
      std::vector<Word> due(size_);
      for (const Numbered& element : std::exchange(list, {})) {
        if (element.round != round_ || element.sequence != due.at(element.sender)++) {
          record_.complain("updates", "a list's element is not the one that was due");
        }
        ++totals.at(element.sender);
      }
    }
    std::ranges::copy(totals, ledgers_[lists].delivered.begin());
  }

  Numbered numbered(Word sequence) const {
    return {static_cast<std::uint32_t>(job_.rank()), static_cast<std::uint32_t>(round_), sequence};
  }

  const relay::Job& job_;
  Books& record_;
  std::mt19937_64 random_;
  const Word assembly_parcels_;
  const Word size_ = job_.size();
  /// Grows with a large job, whose hot target would otherwise finish no phase between two faults.
  /// With the least assembly memory it does not, so that the hardest case is still met.
  const Word turns_a_parcel_ =
      assembly_parcels_ == least_assembly_parcels ? 8 : std::max<Word>(8, size_ / 16);
  Word round_ = 0;
  std::array<Ledger, kind_count> ledgers_{};
  std::array<std::vector<Word>, kind_count> earlier_sums_;
  std::array<Word, list_count> list_lengths_{};
  std::vector<Word> answers_;

  relay::Updates updates_{job_};
  relay::Array<Word> array_{updates_, (size_ * keys_a_sender)};
  relay::Array<Word, relay::Combining<relay::Add>> combined_{updates_, (size_ * keys_a_sender)};
  relay::HashMap<Word, Word> map_{updates_};
  relay::HashMap<Word, Word> visits_{updates_, {.conveyor = {.label = 1}}};
  relay::Lists<Numbered> lists_{updates_, list_count};
  relay::Array<Word> table_{updates_, table_size, {.conveyor = {.label = 1}}};
  relay::Gather<relay::ArrayPart<Word>> gather_{updates_, table_};
  relay::Mailbox<Step> walks_{updates_, [this](const Step& step, Rank) { walk_on(step); }};
  relay::Mailbox<Numbered> letters_{updates_, std::bind_front(&AllContainers::take_letter, this)};
  relay::ByteMailbox parcels_{updates_, max_parcel_bytes,
                              std::bind_front(&AllContainers::take_parcel, this),
                              scarce_assembly(assembly_parcels_)};
};

}  // namespace

std::unique_ptr<Containers> make_containers(const relay::Job& job, Word seed, Word assembly_parcels,
                                            Books& record) {
  return std::make_unique<AllContainers>(job, seed, assembly_parcels, record);
}

bool run_phases(const relay::Job& job, Word seed, Control& control, Record& record) {
  const auto containers = make_containers(job, seed, least_assembly_parcels, record);
  const auto note = [&](const char* kind) {
    record.note(kind, {{"generation", job.generation()}});
  };
  for (Word round = 1;; ++round) {
    Order order = round > 1 ? control.take_order() : Order::none;
    if (order != Order::none) note("obeyed");
    const Mode mode = control.mode_of_round(job.generation(), round);
    if (mode == Mode::stop) return false;
    if (mode == Mode::flood) note("flooding");
    const auto floods = [&] { return mode == Mode::flood && control.wanted_mode() == mode; };
    if (containers->run_phase(round, mode, floods) == relay::Status::failed) break;
    race_the_announcement(order);
    if (round == 1) note("running");
  }
  note_failure(job, containers->confirm_failure(), record);
  return true;
}

}  // namespace audit
