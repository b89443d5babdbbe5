// Some agents in a fixed order, to be found by their number or their id.
#pragma once

#include <optional>
#include <unordered_map>
#include <utility>
#include <vector>

#include "roster/roster.hpp"

namespace relay {

class AgentList {
 public:
  explicit AgentList(std::vector<AgentAddress> agents = {}) : agents_(std::move(agents)) {
    for (int agent = 0; agent < size(); ++agent) numbers_.emplace(agents_[agent].id, agent);
  }

  int size() const { return static_cast<int>(agents_.size()); }
  const AgentAddress& operator[](int agent) const { return agents_[agent]; }
  std::optional<int> number_of(AgentId id) const {
    const auto found = numbers_.find(id);
    return found == numbers_.end() ? std::nullopt : std::optional{found->second};
  }

 private:
  std::vector<AgentAddress> agents_;
  std::unordered_map<AgentId, int> numbers_;
};

}  // namespace relay
