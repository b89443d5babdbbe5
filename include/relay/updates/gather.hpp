// Reads values of an Array or a HashMap from their owners, and returns them in the order asked.
//
//   relay::Gather gather{updates, table};
//   gather.ask(indices);
//   if (updates.finish() == relay::Status::done) use(gather.take_answers());
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "relay/updates/container.hpp"

namespace relay {

template <typename Part>
requires Item<typename Part::Value>
class Gather {
 public:
  using Key = typename Part::Key;
  using Value = typename Part::Value;

  /// The source must outlive this. The options apply to each of two conveyors.
  template <typename Operation, typename Argument>
  Gather(Updates& updates, const Container<Part, Operation, Argument>& source,
         const UpdateOptions& options = {})
      : updates_(updates),
        part_(source.local()),
        replies_(updates, detail::Reach::nowhere,
                 detail::labelled<Reply>(options, {source.chute_.number()}),
                 [this](const Reply& reply, Rank /*from*/) {
                   answers_[reply.number] = reply.value;
                   ++answered_;
                 }),
        questions_(updates, detail::Reach::earlier, detail::labelled<Question>(options),
                   detail::Puller{[this](Conveyor<Question>& asked) { return answer(asked); }}) {}

  /// A key that a hash map lacks is answered with Value{}. An answer may or may not reflect updates
  /// of the same phase.
  void ask(const Key& key) { ask(std::span{&key, 1}); }

  /// If this throws, say for an index out of range, none of the keys counts as asked.
  void ask(std::span<const Key> keys) {
    const detail::ThreadGuard::Entry entry{questions_.thread_guard()};
    if (!entry) return;
    const std::uint64_t first = answers_.size();
    answers_.resize(first + keys.size());
    std::uint64_t number = first;
    try {
      for (const Key& key : keys) {
        const detail::Place<Key> place = part_.place_of(key);
        questions_.template send<detail::Target::owner>(place.owner, {number, place.local_key});
        ++number;
      }
    } catch (...) {
      withdrawn_.emplace(first, keys.size());
      answered_ += first + keys.size() - number;
      throw;
    }
  }

  /// After Updates::finish() has returned `done`: one answer for each key that was asked since the
  /// last call of this.
  [[nodiscard]] std::vector<Value> take_answers() {
    if (answered_ != answers_.size()) {
      throw MisuseError(updates_.failure() ? "take_answers: the phase failed, so some are missing"
                                           : "take_answers: some are missing. Call finish() first");
    }
    for (const auto& [first, count] : std::exchange(withdrawn_, {})) {
      answers_.erase(answers_.begin() + first, answers_.begin() + first + count);
    }
    answered_ = 0;
    return std::exchange(answers_, {});
  }

  /// The answers themselves come on top.
  std::size_t memory_bound_bytes() const {
    return replies_.memory_bound_bytes() + questions_.memory_bound_bytes();
  }

 private:
  struct Question {
    std::uint64_t number;
    Key local_key;
  };

  struct Reply {
    std::uint64_t number;
    Value value;
  };

  /// Questions are pulled one at a time, since those behind a reply that has to wait must stay.
  bool answer(Conveyor<Question>& asked) {
    static_cast<void>(asked.pull_batch(0));  // Moves on from the last batch.
    const Arrivals<Question> batch = asked.peek_batch();
    const auto reply = [&](const Arrival<Question>& arrival, detail::Whereabouts /*unused*/) {
      const auto& [question, from] = arrival;
      static_cast<void>(asked.pull());
      replies_.template send<detail::Target::owner>(
          from, {question.number, part_.answer_at(question.local_key)});
      return !questions_.should_yield();
    };
    if (part_.is_large()) {
      detail::look_ahead(part_, batch, reply);
    } else {
      for (std::size_t index = 0; index < batch.size() && reply(batch[index], {});) ++index;
    }
    return !batch.empty();
  }

  const Updates& updates_;
  const Part& part_;
  std::vector<Value> answers_;
  /// Includes the questions that were never sent.
  std::size_t answered_ = 0;
  /// The first number and the size of each ask() that threw, last first. Its room has to stay until
  /// take_answers(), since some replies are on their way.
  std::map<std::uint64_t, std::size_t, std::greater<>> withdrawn_;
  // In this order, because a handler may send only to what was made before it.
  detail::TypedChute<Reply> replies_;
  detail::TypedChute<Question> questions_;
};

}  // namespace relay
