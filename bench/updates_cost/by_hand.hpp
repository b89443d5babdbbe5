// A histogram and a gather as conveyor loops, with the items and the layout that Array uses.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/job_failed.hpp"
#include "relay/conveyor.hpp"

namespace bench {

using Words = std::vector<std::uint64_t>;

class ByHand {
 public:
  ByHand(const relay::Job& job, std::size_t entries_a_process)
      : table_(entries_a_process), additions_(job), questions_(job), replies_(job) {}

  [[gnu::noinline]] void histogram(std::span<const std::uint64_t> indices) {
    const std::uint64_t ranks = additions_.job().size();
    std::uint64_t* const table = table_.data();
    std::size_t next = 0;
    additions_.begin();
    while (still_working(additions_, next == indices.size())) {
      for (; next < indices.size(); ++next) {
        const std::uint64_t index = indices[next];
        if (!additions_.push(static_cast<relay::Rank>(index % ranks), {index / ranks, 1})) break;
      }
      while (auto arrival = additions_.pull()) table[arrival->item.entry] += arrival->item.amount;
    }
  }

  [[gnu::noinline]] Words gather(std::span<const std::uint64_t> indices) {
    const std::uint64_t ranks = questions_.job().size();
    const std::uint64_t* const table = table_.data();
    Words answers(indices.size());
    std::size_t next = 0;
    questions_.begin();
    replies_.begin();
    while (still_working(replies_, !still_working(questions_, next == indices.size()))) {
      for (; next < indices.size(); ++next) {
        const std::uint64_t index = indices[next];
        if (!questions_.push(static_cast<relay::Rank>(index % ranks), {next, index / ranks})) break;
      }
      while (auto question = questions_.pull()) {
        const Reply reply{question->item.number, table[question->item.entry]};
        if (replies_.push(question->from, reply)) continue;
        questions_.unpull();
        break;
      }
      while (auto reply = replies_.pull()) answers[reply->item.number] = reply->item.value;
    }
    return answers;
  }

 private:
  struct Addition {
    std::uint64_t entry;
    std::uint64_t amount;
  };

  struct Question {
    std::uint64_t number;
    std::uint64_t entry;
  };

  struct Reply {
    std::uint64_t number;
    std::uint64_t value;
  };

  Words table_;
  relay::Conveyor<Addition> additions_;
  relay::Conveyor<Question> questions_;
  relay::Conveyor<Reply> replies_;
};

}  // namespace bench
