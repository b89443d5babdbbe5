// Why a generation fails.
#pragma once

#include <compare>
#include <optional>
#include <string>
#include <tuple>

#include "relay/base/outcome.hpp"

namespace relay {

/// Of several causes, the least is kept: by reason, and then by text so that all keep the same.
struct Cause {
  Reason reason = Reason::lost;
  std::string detail;

  auto operator<=>(const Cause&) const = default;
  static auto fields(auto& self) { return std::tie(self.reason, self.detail); }
};

inline void keep_least(std::optional<Cause>& kept, const std::optional<Cause>& other) {
  if (other && (!kept || *other < *kept)) kept = other;
}

}  // namespace relay
