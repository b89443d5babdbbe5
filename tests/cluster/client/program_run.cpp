#include "program_run.hpp"

#include <cstring>
#include <numeric>
#include <stdexcept>
#include <utility>

#include "loop.hpp"
#include "os/text.hpp"

namespace cluster::random_program {
namespace {

using relay::concat;
using relay::Rank;
using relay::Status;

constexpr std::size_t max_letter_bytes = 600;
constexpr const char* mishap_text = "a mishap";

struct MishapError : std::runtime_error {
  MishapError() : std::runtime_error(mishap_text) {}
};

Word total_of(Word value) {
  return value;
}

Word total_of(const std::vector<Word>& list) {
  return std::reduce(list.begin(), list.end());
}

Word total_at(const std::unordered_map<Word, Word>& totals, Word key) {
  const auto found = totals.find(key);
  return found == totals.end() ? 0 : found->second;
}

}  // namespace

void Run::CountedAdd::operator()(Word& sum, Word amount) const {
  run->count_call();
  sum += amount;
}

Run::Run(const relay::Job& job, const Program& program, PlantedError planted)
    : program_(program),
      rank_(job.rank()),
      ranks_(job.size()),
      planted_(rank_ == 0 ? planted : PlantedError::none),
      updates_(job),
      parts_(program.stages().size()) {
  for (std::size_t stage = 0; stage < parts_.size(); ++stage) make_part(stage);
}

void Run::make_part(std::size_t stage) {
  using Merging = relay::Combining<CountedAdd>;
  const Stage& plan = program_.stages()[stage];
  // With no assembly memory to spare, a large letter has to ask for room.
  relay::UpdateOptions options{.assembly_bytes = 0};
  if (plan.has_tiny_buffers) options.conveyor = tiny_buffers;
  options.conveyor.label = stage;
  // Only a handler that feeds itself may need more than the default.
  if (plan.kind >= Kind::mailbox) options.overflow_bytes = std::size_t{256} << 20;
  if (program_.has_little_overflow_memory()) options.overflow_bytes = 2000;

  const CountedAdd add{this};
  switch (plan.kind) {
    case Kind::array: {
      auto array =
          std::make_shared<relay::Array<Word, CountedAdd>>(updates_, key_count, options, add);
      if (stage == 0) gather_.emplace(updates_, *array, options);
      return adopt(stage, array);
    }
    case Kind::combining_array:
      return adopt(stage, std::make_shared<relay::Array<Word, Merging>>(updates_, key_count,
                                                                        options, Merging{add}));
    case Kind::map:
      return adopt(stage, std::make_shared<relay::HashMap<Word, Word>>(updates_, options));
    case Kind::combining_map:
      return adopt(stage, std::make_shared<relay::HashMap<Word, Word, Merging>>(updates_, options,
                                                                                Merging{add}));
    case Kind::lists:
      return adopt(stage, std::make_shared<relay::KeyedLists<Word, Word>>(updates_, options));
    case Kind::mailbox:
    case Kind::bytes:
      return make_mailbox(stage, options);
    case Kind::combiner:
      return make_combiner(stage);
  }
}

template <typename Container>
void Run::adopt(std::size_t stage, std::shared_ptr<Container> container) {
  Part& part = parts_[stage];
  part.feed = [container](Word key, Word amount) { container->update(key, amount); };
  part.owner = [container](Word key) { return container->owner(key); };
  part.for_each = [container](const auto& visit) {
    container->local().for_each([&](Word key, const auto& value) { visit(key, total_of(value)); });
  };
}

void Run::make_mailbox(std::size_t stage, const relay::UpdateOptions& options) {
  std::function<void(Rank, const Letter&)> send;
  if (program_.stages()[stage].kind == Kind::mailbox) {
    const auto mailbox = std::make_shared<relay::Mailbox<Letter>>(
        updates_, std::bind_front(&Run::handle, this, stage), options);
    send = [mailbox](Rank target, const Letter& letter) { mailbox->send(target, letter); };
  } else {
    const auto unpack = [this, stage](std::span<const std::byte> bytes, Rank from) {
      Letter letter;
      std::memcpy(&letter, bytes.last(sizeof letter).data(), sizeof letter);
      handle(stage, letter, from);
    };
    const auto mailbox =
        std::make_shared<relay::ByteMailbox>(updates_, max_letter_bytes, unpack, options);
    send = [mailbox](Rank target, const Letter& letter) {
      const bool is_large = letter.number % 100 == 7;
      std::vector<std::byte> bytes(is_large ? max_letter_bytes : sizeof letter + letter.key % 9);
      std::memcpy(std::span{bytes}.last(sizeof letter).data(), &letter, sizeof letter);
      mailbox->send(target, bytes);
    };
  }

  Part& part = parts_[stage];
  part.sent.fill(std::vector<Word>(ranks_));
  part.received = part.sent;
  part.owner = [this](Word key) { return static_cast<Rank>(key % ranks_); };
  part.feed = [this, &part, send](Word key, Word amount) {
    const Rank target = part.owner(key);
    const Word stream = is_in_handler_ ? 1 : 0;
    send(target, {key, amount, stream, part.sent[stream][target]++});
  };
  part.for_each = [&part](const auto& visit) {
    for (const auto& [key, total] : part.handled) visit(key, total);
  };
}

void Run::make_combiner(std::size_t stage) {
  const auto send = [this, stage](Word key, Word amount) {
    program_.pass_on({stage, key, amount}, feed_);
  };
  const auto let_go = [this, send](Word key, Word amount) {
    count_call();
    const PlantedError error = std::exchange(planted_, PlantedError::none);
    if (error != PlantedError::loses_an_update) send(key, amount);
    if (error == PlantedError::repeats_an_update) send(key, amount);
  };
  const auto combiner =
      std::make_shared<relay::Combiner<Word, Word, CountedAdd>>(updates_, let_go, CountedAdd{this});
  parts_[stage].feed = [combiner, send](Word key, Word amount) {
    if (!combiner->absorb(key, amount)) send(key, amount);
  };
}

void Run::handle(std::size_t stage, const Letter& letter, Rank from) {
  count_call();
  Part& part = parts_[stage];
  if (const Word due = part.received[letter.stream][from]++; letter.number != due) {
    findings_.push_back(concat("stage ", stage, " got letter ", letter.number, " from rank ", from,
                               " in place of ", due));
  }
  part.handled[letter.key] += letter.amount;
  is_in_handler_ = true;
  program_.pass_on({stage, letter.key, letter.amount}, feed_);
  is_in_handler_ = false;
}

void Run::count_call() {
  if (!calls_until_mishap_ || (*calls_until_mishap_)-- > 0) return;
  calls_until_mishap_.reset();
  has_thrown_ = true;
  throw MishapError{};
}

std::vector<std::string> Run::run() {
  Totals totals(parts_.size());
  for (int phase = 0; phase < Program::phase_count; ++phase) {
    if (run_phase(phase) == Status::failed) {
      check_failure(phase);
      break;
    }
    if (has_thrown_) findings_.emplace_back("a phase was done although the program's code threw");
    const Totals before = totals;
    program_.add_phase(phase, totals);
    check_totals(totals);
    check_answers(before, totals);
  }
  return findings_;
}

/// The program catches its exception and carries on, which must not make the phase succeed.
Status Run::run_phase(int phase) {
  const std::optional<Mishap>& mishap = program_.mishap();
  calls_until_mishap_.reset();
  if (mishap && mishap->phase == phase && mishap->rank == rank_) calls_until_mishap_ = mishap->call;

  Word step = 0;
  program_.make_updates(phase, rank_, [&](const Update& update) {
    try {
      // A combiner would take nothing before the phase has begun.
      if (step++ % 5000 == 0) updates_.begin_and_serve();
      feed(update);
      if (step % 97 == 0) gather_->ask(asked_.emplace_back(update.key));
    } catch (const MishapError&) {
      is_in_handler_ = false;
    }
  });
  try {
    return updates_.finish();
  } catch (const MishapError&) {
    return updates_.finish();
  }
}

void Run::check_failure(int phase) {
  const relay::Failure& failure = updates_.failure().value();
  const bool is_mishap = program_.mishap() && program_.mishap()->phase == phase &&
                         failure.reason == relay::Reason::aborted &&
                         failure.message.find(mishap_text) != std::string::npos;
  const bool is_overflow =
      program_.has_little_overflow_memory() && failure.reason == relay::Reason::overflow;
  if (!is_mishap && !is_overflow) findings_.push_back("a phase failed: " + failure.message);
}

void Run::check_totals(const Totals& totals) {
  for (std::size_t stage = 0; stage < parts_.size(); ++stage) {
    const Part& part = parts_[stage];
    if (!part.for_each) continue;
    std::unordered_map<Word, Word> expected = totals[stage];
    std::erase_if(expected, [&](const auto& entry) { return part.owner(entry.first) != rank_; });
    std::unordered_map<Word, Word> found;
    part.for_each([&](Word key, Word total) {
      if (total != 0) found[key] = total;
    });
    if (found != expected) findings_.push_back(concat("stage ", stage, " has wrong totals"));
  }
}

/// An answer may or may not reflect updates of its own phase.
void Run::check_answers(const Totals& before, const Totals& after) {
  const std::vector<Word> answers = gather_->take_answers();
  const std::vector<Word> keys = std::exchange(asked_, {});
  for (std::size_t place = 0; place < keys.size(); ++place) {
    const Word answer = answers.at(place);
    if (answer < total_at(before[0], keys[place]) || answer > total_at(after[0], keys[place])) {
      findings_.push_back(concat("key ", keys[place], " was answered with ", answer));
    }
  }
}

}  // namespace cluster::random_program
