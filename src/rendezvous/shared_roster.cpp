#include "rendezvous/shared_roster.hpp"

#include <algorithm>

#include "link/wire.hpp"
#include "os/mapping.hpp"

namespace relay::rendezvous {

SharedRoster::SharedRoster(const Roster& roster) {
  const wire::Bytes encoded = wire::encode(roster);
  bytes_ = encoded.size();
  memory_ = os::make_shared_memory(bytes_);
  std::ranges::copy(encoded, os::Mapping::shared(memory_, bytes_).bytes().begin());
}

std::optional<Roster> SharedRoster::read(std::span<const os::Descriptor> descriptors,
                                         std::size_t bytes) {
  if (descriptors.size() != 1) return std::nullopt;
  try {
    auto roster = wire::decode<Roster>(os::Mapping::shared(descriptors.front(), bytes).bytes());
    return roster && roster->is_well_formed() ? std::move(roster) : std::nullopt;
  } catch (const os::Exhausted&) {
    throw;
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace relay::rendezvous
