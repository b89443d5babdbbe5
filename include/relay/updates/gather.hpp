// Reads values of a container from their owners, and returns them in the order asked.
//
//   relay::Gather gather{updates, table};
//   gather.ask(indices);
//   if (updates.finish() == relay::Status::done) use(gather.take_answers());
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "relay/updates/container.hpp"
#include "relay/updates/detail/answer_sheet.hpp"

namespace relay {

template <detail::Gatherable Part>
class Gather {
 public:
  using Key = typename Part::Key;
  using Value = typename Part::Value;

  /// The source must outlive this. The options apply to each of two conveyors.
  template <typename Operation, typename Argument>
  Gather(Updates& updates, const Container<Part, Operation, Argument>& source,
         const UpdateOptions& options = {})
      : updates_(updates),
        part_(source.part_),
        kept_(source.kept_),
        replies_(updates, detail::Reach::nowhere,
                 detail::labelled<Reply>(options, {source.chute_.label()}),
                 detail::Puller{[this](Conveyor<Reply>& replied) {
                   const Arrivals<Reply> batch = replied.pull_batch();
                   if (!batch.empty()) sheet_.enter(batch);
                   return !batch.empty();
                 }}),
        questions_(updates, detail::Reach::earlier, detail::labelled<Question>(options),
                   detail::Puller{[this](Conveyor<Question>& asked) { return answer(asked); }}) {
    questions_.at_step_of_state([this](detail::StateStep step) { note_step(step); });
  }

  /// An answer may or may not reflect updates of the same phase. A list is read all at once.
  [[gnu::always_inline]] void ask(const Key& key) {
    const detail::Place<Key> place = part_.place_of(key);
    {
      const detail::ThreadGuard::Gate::Pass pass{questions_.gate()};
      if (questions_.may_pass_gate() && questions_.template push<detail::Target::owner>(
                                            place.owner, {sheet_.next_number(), place.local_key}))
          [[likely]] {
        return sheet_.note_asked(1);
      }
    }
    ask_slowly(key);
  }

  /// As Container::try_update() is to update().
  [[nodiscard, gnu::always_inline]] bool try_ask(const Key& key) {
    const detail::ThreadGuard::Entry entry{questions_.thread_guard()};
    if (!entry) return true;
    const detail::Place<Key> place = part_.place_of(key);
    const bool is_taken = questions_.template try_send<detail::Target::owner>(
        place.owner, {sheet_.next_number(), place.local_key});
    if (is_taken) sheet_.note_asked(1);
    return is_taken;
  }

  /// If this throws, say for an index out of range, none of the keys counts as asked.
  void ask(std::span<const Key> keys) {
    const detail::ThreadGuard::Entry entry{questions_.thread_guard()};
    if (!entry) return;
    const std::uint64_t first = sheet_.next_number();
    sheet_.note_asked(keys.size());
    std::uint64_t number = first;
    try {
      for (const Key& key : keys) {
        const detail::Place<Key> place = part_.place_of(key);
        questions_.template send<detail::Target::owner>(place.owner, {number, place.local_key});
        ++number;
      }
    } catch (...) {
      sheet_.withdraw(first, keys.size(), first + keys.size() - number);
      throw;
    }
  }

  /// After Updates::finish() has returned `done`: one answer for each key that was asked since the
  /// last take. A key that a hash map lacks is answered with the value that it would start as.
  /// Throws MisuseError if a State has committed since one was asked.
  [[nodiscard]] std::vector<Value> take_answers() {
    auto taken = take();
    if constexpr (Item<Value>) {
      return std::move(taken.values);
    } else {
      std::vector<Value> lists;
      detail::make_room_for(taken.values.size(), lists);
      while (lists.size() < taken.values.size()) lists.push_back(taken.take(lists.size()));
      return lists;
    }
  }

  /// The same, but nothing for a key that a hash map or a set lacks.
  [[nodiscard]] std::vector<std::optional<Value>> take_optional_answers() {
    auto taken = take();
    std::vector<std::optional<Value>> answers;
    detail::make_room_for(taken.values.size(), answers);
    answers.resize(taken.values.size());
    for (std::size_t index = 0; index < answers.size(); ++index) {
      if (taken.is_found(index)) answers[index].emplace(taken.take(index));
    }
    return answers;
  }

  /// The same for lists, in a fraction of the time and memory if they are short.
  [[nodiscard]] auto take_flat_answers() requires detail::ListOfItems<Value> {
    return take().flatten();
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

  using Sheet = detail::AnswerSheet<Value>;
  using Reply = typename Sheet::Reply;

  /// By value, so that the key need not be in memory on the fast path.
  [[gnu::noinline]] void ask_slowly(const Key key) { ask(std::span{&key, 1}); }

  /// What was asked of another Updates before a State's phases began, a retry asks again.
  void note_step(detail::StateStep step) {
    const std::uint64_t asked = sheet_.next_number();
    if (step == detail::StateStep::start_of_phases) {
      asked_before_phases_ = asked;
    } else if (asked > (step == detail::StateStep::own_commit ? 0 : asked_before_phases_)) {
      has_outlasted_a_commit_ = true;
    }
  }

  typename Sheet::Answers take() {
    if (!sheet_.is_complete()) {
      throw MisuseError(updates_.failure() ? "take_answers: the phase failed, so some are missing"
                                           : "take_answers: some are missing. Call finish() first");
    }
    typename Sheet::Answers answers = sheet_.take();
    asked_before_phases_ = 0;
    if (std::exchange(has_outlasted_a_commit_, false)) {
      throw MisuseError(
          "take_answers: some were asked for before the last commit, which does not keep them, so "
          "they would be missing after a loss. Call finish() and take them before the commit");
    }
    return answers;
  }

  [[gnu::always_inline]] void reply_to(const Question& question, Rank asker, const Value* value) {
    const auto send = [&](const Reply& reply) {
      replies_.template send<detail::Target::owner>(asker, reply);
    };
    if constexpr (detail::CanErase<Part>) {
      if (value == nullptr) {
        Value fresh{};
        part_.initial().start(fresh);
        return Sheet::reply(question.number, fresh, /*is_absent=*/true, send);
      }
    }
    Sheet::reply(question.number, *value, /*is_absent=*/false, send);
  }

  /// Questions are pulled one at a time, since those behind a reply that has to wait must stay.
  bool answer(Conveyor<Question>& asked) {
    static_cast<void>(asked.pull_batch(0));  // Moves on from the last batch.
    const Arrivals<Question> batch = asked.peek_batch();
    if (batch.empty()) return false;
    kept_.require_open();
    part_.settle();
    const auto reply_with = [&](const Arrival<Question>& arrival, const Value* value) {
      static_cast<void>(asked.pull());
      reply_to(arrival.item, arrival.from, value);
      return !questions_.should_yield();
    };
    const auto reply = [&](const Arrival<Question>& arrival, const auto&... whereabouts) {
      return reply_with(arrival, part_.answer_at(arrival.item.local_key, whereabouts...));
    };
    if (answer_from_runs(asked, batch)) return true;
    if (!part_.is_large()) {
      for (std::size_t index = 0; index < batch.size() && reply(batch[index]);) ++index;
    } else if constexpr (Item<Value>) {
      detail::look_ahead(part_, batch, reply);
    } else {
      answer_some_lists(batch, reply_with);
    }
    return true;
  }

  /// False unless the part has its lists packed.
  bool answer_from_runs([[maybe_unused]] Conveyor<Question>& asked,
                        [[maybe_unused]] const Arrivals<Question> batch) {
    if constexpr (requires { part_.readable_runs(); }) {
      const auto* const runs = part_.readable_runs();
      if (runs == nullptr) return false;
      const std::size_t count = std::min<std::size_t>(batch.size(), 64);
      runs->prefetch(count, [&](std::size_t index) { return batch[index].item.local_key; });
      for (std::size_t index = 0; index < count; ++index) {
        const Arrival<Question> arrival = batch[index];
        const auto list = runs->find(arrival.item.local_key);
        static_cast<void>(asked.pull());
        Sheet::reply(arrival.item.number, list, !list.is_found(), [&](const Reply& reply) {
          replies_.template send<detail::Target::owner>(arrival.from, reply);
        });
        if (questions_.should_yield()) break;
      }
      return true;
    }
    return false;
  }

  /// A list's elements miss the cache once more, and only the list says where they are.
  void answer_some_lists(const Arrivals<Question> batch, auto reply_with) {
    std::array<const Value*, 512> lists;
    std::size_t count = 0;
    detail::look_ahead(
        part_, batch,
        [&](const Arrival<Question>& arrival, const detail::Whereabouts& whereabouts) {
          lists[count] = part_.answer_at(arrival.item.local_key, whereabouts);
          return ++count < lists.size();
        });
    // The heap has small pages, and misses of the TLB overlap only if the prefetches stand
    // together.
    for (const Value* const list : std::span{lists}.first(count)) {
      if (list == nullptr || list->empty()) continue;
      __builtin_prefetch(&list->front(), /*for writing*/ 0, 2);
      __builtin_prefetch(&list->back(), /*for writing*/ 0, 2);
    }
    for (std::size_t index = 0; index < count; ++index) {
      if (!reply_with(batch[index], lists[index])) return;
    }
  }

  const Updates& updates_;
  const Part& part_;
  const detail::KeptPart& kept_;
  Sheet sheet_;
  std::uint64_t asked_before_phases_ = 0;
  bool has_outlasted_a_commit_ = false;
  // In this order, because a handler may send only to what was made before it.
  detail::TypedChute<Reply> replies_;
  detail::TypedChute<Question> questions_;
};

}  // namespace relay
