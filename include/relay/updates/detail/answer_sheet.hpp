// The answers to a gather's questions, by their numbers, and the replies that bring them.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "relay/updates/detail/list_answers.hpp"
#include "relay/updates/detail/update_record.hpp"

namespace relay {

/// Lists without a vector for each. List i has the elements from offsets[i] up to offsets[i + 1].
template <typename Element>
struct FlatAnswers {
  std::vector<std::uint64_t> offsets{0};
  std::vector<Element> elements;
  /// 0 for a key that a hash map lacks, and otherwise 1.
  std::vector<std::uint8_t> found;
};

}  // namespace relay

namespace relay::detail {

template <typename Value>
struct PayloadOf {
  using Type = Value;
};
template <ListOfItems List>
struct PayloadOf<List> {
  using Type = typename List::value_type;
};

template <typename Value>
class AnswerSheet {
  using Payload = typename PayloadOf<Value>::Type;

 public:
  /// A value, or one element of a list. A list's elements come in order.
  struct Reply {
    /// The question's number, and above that the marks and a list's length.
    std::uint64_t heading;
    Payload payload;
  };

  struct Answers {
    std::vector<std::conditional_t<Item<Value>, Value, ListExtent>> values;
    ListAnswers<Payload> lists;
    /// Empty if every key was there.
    std::vector<bool> is_absent;

    bool is_found(std::size_t index) const { return is_absent.empty() || !is_absent[index]; }

    Value take(std::size_t index) {
      if constexpr (Item<Value>) {
        return values[index];
      } else {
        Value list;
        lists.move_to_end_of(list, values[index]);
        return list;
      }
    }

    FlatAnswers<Payload> flatten() {
      FlatAnswers<Payload> flat;
      make_room_for(values.size() + 1, flat.offsets);
      make_room_for(lists.size(), flat.elements);
      flat.found.resize(values.size());
      for (std::size_t index = 0; index < values.size(); ++index) {
        lists.move_to_end_of(flat.elements, values[index]);
        flat.offsets.push_back(flat.elements.size());
        flat.found[index] = is_found(index);
      }
      return flat;
    }
  };

  /// At the owner: calls send(reply) once, or once for each element of a list.
  [[gnu::always_inline]] static void reply(std::uint64_t number, const auto& value, bool is_absent,
                                           auto send) {
    const std::uint64_t heading = number | (is_absent ? absent_mark : 0);
    if constexpr (Item<Value>) {
      send(Reply{heading, value});
    } else {
      if (value.empty()) send(Reply{heading | empty_mark, {}});
      std::uint64_t left = value.size();
      for (const auto& element : value) {
        send(Reply{heading | std::min(--left, most_left) << number_bits, element});
      }
    }
  }

  std::uint64_t next_number() const { return asked_; }
  void note_asked(std::size_t count) { asked_ += count; }
  /// Those questions don't count as asked, and the last `unsent` of them will get no reply.
  void withdraw(std::uint64_t first, std::size_t count, std::size_t unsent) {
    withdrawn_.emplace(first, count);
    answered_ += unsent;
  }

  [[gnu::noinline]] void enter(const Arrivals<Reply> batch) {
    make_room();
    std::size_t completed = 0;
    const auto values = answers_.values.begin();
    for (const auto& [reply, from] : batch) {
      const std::uint64_t number = reply.heading & ((std::uint64_t{1} << number_bits) - 1);
      if ((reply.heading & absent_mark) != 0) note_absent(number);
      if constexpr (Item<Value>) {
        values[number] = reply.payload;
        ++completed;
      } else {
        const std::uint64_t left = reply.heading >> number_bits & most_left;
        completed += left == 0 ? 1 : 0;
        if ((reply.heading & empty_mark) != 0) continue;
        answers_.lists.add(values[number], reply.payload, left);
      }
    }
    answered_ += completed;
  }

  bool is_complete() const { return answered_ == asked_; }

  /// Starts afresh.
  Answers take() {
    make_room();
    if (!answers_.is_absent.empty()) answers_.is_absent.resize(asked_);
    erase_withdrawn(answers_.values);
    erase_withdrawn(answers_.is_absent);
    return std::exchange(*this, {}).answers_;
  }

 private:
  /// No memory holds that many answers.
  static constexpr int number_bits = 48;
  static constexpr std::uint64_t absent_mark = std::uint64_t{1} << 63;
  static constexpr std::uint64_t empty_mark = std::uint64_t{1} << 62;
  /// A reply says how many of its list's elements follow, up to this.
  static constexpr std::uint64_t most_left = (empty_mark >> number_bits) - 1;
  static_assert(most_left + 1 == ListExtent::long_size);

  void erase_withdrawn(auto& vector) const {
    if (withdrawn_.empty() || vector.empty()) return;
    auto kept = vector.begin() + withdrawn_.begin()->first;
    for (auto gap = withdrawn_.begin(); gap != withdrawn_.end();) {
      const auto first = vector.begin() + gap->first + gap->second;
      kept = std::copy(
          first, ++gap == withdrawn_.end() ? vector.end() : vector.begin() + gap->first, kept);
    }
    vector.erase(kept, vector.end());
  }

  void make_room() {
    make_room_for(asked_, answers_.values);
    answers_.values.resize(asked_);
  }

  void note_absent(std::uint64_t number) {
    if (number >= answers_.is_absent.size()) answers_.is_absent.resize(asked_);
    answers_.is_absent[number] = true;
  }

  /// They get their room when a reply comes, so that asking need only count.
  Answers answers_;
  std::size_t asked_ = 0;
  /// Includes the questions that were never sent.
  std::size_t answered_ = 0;
  /// The first number and the size of each ask() that threw. Its room has to stay until
  /// take(), since some replies are on their way.
  std::map<std::uint64_t, std::size_t> withdrawn_;
};

}  // namespace relay::detail
