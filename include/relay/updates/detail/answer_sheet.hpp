// The answers to a gather's questions, by their numbers, and the replies that bring them.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "relay/updates/detail/huge_pages.hpp"
#include "relay/updates/detail/update_record.hpp"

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
 public:
  /// A value, or one element of a list. A list's elements come in order.
  struct Reply {
    /// The question's number, and above that the marks and a list's length.
    std::uint64_t heading;
    typename PayloadOf<Value>::Type payload;
  };

  struct Answers {
    std::vector<Value> values;
    /// Empty if every key was there.
    std::vector<bool> is_absent;
  };

  /// At the owner: calls send(reply) once, or once for each element of a list.
  [[gnu::always_inline]] static void reply(std::uint64_t number, const Value& value, bool is_absent,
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
        if (values[number].empty()) values[number].reserve(left + 1);
        values[number].push_back(reply.payload);
      }
    }
    answered_ += completed;
  }

  bool is_complete() const { return answered_ == asked_; }

  /// Starts afresh.
  Answers take() {
    make_room();
    if (!answers_.is_absent.empty()) answers_.is_absent.resize(asked_);
    for (const auto& [first, count] : withdrawn_) {
      erase(answers_.values, first, count);
      if (!answers_.is_absent.empty()) erase(answers_.is_absent, first, count);
    }
    return std::exchange(*this, {}).answers_;
  }

 private:
  /// No memory holds that many answers.
  static constexpr int number_bits = 48;
  static constexpr std::uint64_t absent_mark = std::uint64_t{1} << 63;
  static constexpr std::uint64_t empty_mark = std::uint64_t{1} << 62;
  /// A reply says how many of its list's elements follow, up to this.
  static constexpr std::uint64_t most_left = (empty_mark >> number_bits) - 1;

  static void erase(auto& vector, std::uint64_t first, std::size_t count) {
    vector.erase(vector.begin() + first, vector.begin() + first + count);
  }

  /// Most of what an answer costs is the first touch of its memory. Room that is never touched
  /// costs nothing, so it grows in large steps.
  void make_room() {
    std::vector<Value>& values = answers_.values;
    if constexpr (!std::same_as<Value, bool>) {
      if (asked_ > values.capacity()) {
        std::vector<Value> larger;
        larger.reserve(std::max(asked_, 4 * values.capacity()));
        ask_for_huge_pages(larger.data(), larger.capacity() * sizeof(Value));
        larger.insert(larger.end(), std::make_move_iterator(values.begin()),
                      std::make_move_iterator(values.end()));
        values = std::move(larger);
      }
    }
    values.resize(asked_);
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
  /// The first number and the size of each ask() that threw, last first. Its room has to stay until
  /// take(), since some replies are on their way.
  std::map<std::uint64_t, std::size_t, std::greater<>> withdrawn_;
};

}  // namespace relay::detail
