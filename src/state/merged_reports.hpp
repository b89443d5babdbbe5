// What some processes, which follow each other in rank order, have to tell rank 0. It is merged on
// its way up the tree, so its size goes by how much they differ and not by how many they are.
// See journal/2021-a-restore-without-a-centre.md.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "relay/base/rank.hpp"
#include "relay/updates/detail/encoding.hpp"

namespace relay::state {

class MergedReports {
 public:
  /// Names a text or a sum.
  struct Key {
    std::uint64_t lineage = 0;
    std::uint64_t serial = 0;
    std::uint64_t topic = 0;

    auto operator<=>(const Key&) const = default;
  };

  MergedReports() = default;
  explicit MergedReports(detail::Bytes own) { set_own(std::move(own)); }

  // For one process, before the merging.
  /// Neighbours that give the same bytes send them only once.
  void set_own(detail::Bytes report) { runs_ = {{1, std::move(report)}}; }
  /// Of all texts with one key, only that of the lowest rank arrives.
  void add_text(const Key& key, const detail::Bytes& text) { texts_.try_emplace(key, text); }
  void add_to_sum(const Key& key, std::uint64_t number) { sums_[key] += number; }

  detail::Bytes encode() const;
  /// Takes in what encode() has made of the next ranks.
  void append(std::string_view encoded);

  template <typename Report>
  std::vector<Report> by_rank() const {
    std::vector<Report> reports;
    for (const Run& run : runs_)
      reports.insert(reports.end(), run.ranks, detail::decode<Report>(run.report));
    return reports;
  }
  std::string_view text(const Key& key) const { return texts_.at(key); }
  /// 0 if nobody has added to it.
  std::uint64_t sum(const Key& key) const;

 private:
  struct Run {
    Rank ranks = 0;
    detail::Bytes report;

    static auto fields(auto& self) { return std::tie(self.ranks, self.report); }
  };

  std::vector<Run> runs_;
  std::map<Key, detail::Bytes> texts_;
  std::map<Key, std::uint64_t> sums_;
};

}  // namespace relay::state
