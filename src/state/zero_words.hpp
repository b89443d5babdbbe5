// Bytes without their words of zeros, for the way between hosts.
#pragma once

#include <optional>
#include <string_view>

#include "relay/updates/detail/encoding.hpp"

namespace relay::state {

/// Nothing if that does not pay.
std::optional<detail::Bytes> leave_out_zeros(std::string_view bytes);
/// Overwrites `bytes`. Throws Error unless `packed` is of that size.
void put_back_zeros(std::size_t size, std::string_view packed, detail::Bytes& bytes);

}  // namespace relay::state
