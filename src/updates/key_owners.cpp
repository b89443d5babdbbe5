#include "relay/updates/detail/key_owners.hpp"

#include "relay/base/error.hpp"

namespace relay::detail {

OwnersGuard& OwnersGuard::operator=(const OwnersGuard& other) {
  if (this == &other) return *this;
  if (is_attached_ && other.map_ && *other.map_ != *map_) {
    throw MisuseError(
        "local() was given a part from before a regroup or a restore, whose keys have other "
        "owners. Send its entries as updates, or keep them in a State");
  }
  if (!is_attached_) map_ = other.map_;
  return *this;
}

}  // namespace relay::detail
