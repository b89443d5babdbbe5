// The latest report of each agent. Those that came as one entry of a digest are stored once.
#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "membership/messages.hpp"

namespace relay {

class ReportTable {
 public:
  /// All are empty.
  explicit ReportTable(int agents) : reports_(agents, std::make_shared<const Report>()) {}
  explicit ReportTable(const std::vector<Report>& by_agent) {
    for (const Report& report : by_agent)
      reports_.push_back(std::make_shared<const Report>(report));
  }

  int size() const { return static_cast<int>(reports_.size()); }
  const Report& operator[](int agent) const { return *reports_[agent]; }
  void set(int agent, std::shared_ptr<const Report> report) { reports_[agent] = std::move(report); }

  /// Each at least once, for questions that don't ask whose it is.
  std::vector<std::reference_wrapper<const Report>> all() const {
    std::vector<std::reference_wrapper<const Report>> reports;
    for (const auto& report : reports_) {
      if (reports.empty() || &reports.back().get() != report.get()) reports.emplace_back(*report);
    }
    return reports;
  }

 private:
  std::vector<std::shared_ptr<const Report>> reports_;
};

}  // namespace relay
