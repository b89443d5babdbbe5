// Shortens the reports and orders of a restore. They are mostly small
// numbers in wide words. See journal/355-what-a-restore-sends.md.
#pragma once

#include <string_view>

#include "relay/updates/detail/encoding.hpp"

namespace relay::state {

detail::Bytes drop_zero_bytes(std::string_view bytes);
/// Throws Error if `packed` ends too soon.
detail::Bytes restore_zero_bytes(std::string_view packed);

}  // namespace relay::state
