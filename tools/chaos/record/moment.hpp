// The places in a client's program at which a fault can be aimed.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>

namespace chaos {

enum class Moment {
  starting,    ///< Before Job::join().
  joined,      ///< Before it makes its conveyor, in any generation.
  closing,     ///< It has pushed its last item, and the endgame begins.
  done,        ///< Between epochs, perhaps before others have heard.
  regrouping,  ///< As it calls Job::regroup().
  // Only in a client that keeps state.
  restoring,   ///< As it calls State::restore().
  updating,    ///< As it begins a phase that can't be resumed.
  committing,  ///< As it calls State::commit(), with that phase finished.
  resumable,   ///< Halfway through a phase that can be resumed.
};

/// In the order of the enumerators.
inline constexpr std::array<std::string_view, 9> moment_names{
    "starting",  "joined",   "closing",    "done",     "regrouping",
    "restoring", "updating", "committing", "resumable"};

inline std::string_view name_of(Moment moment) {
  return moment_names[static_cast<std::size_t>(moment)];
}

inline std::optional<Moment> parse_moment(std::string_view name) {
  const auto found = std::ranges::find(moment_names, name);
  if (found == moment_names.end()) return std::nullopt;
  return static_cast<Moment>(found - moment_names.begin());
}

}  // namespace chaos
