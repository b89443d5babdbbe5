// The mangled names in labels of formats 1 and 2. Clang calls a lambda or an unnamed type `$_N`,
// and counts in the order in which it happens to meet them. So N may have been any other when the
// label was made.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

namespace relay::detail {

void mix_in_old_name(std::uint64_t& label, std::string_view name);

/// Calls `test` until it is true: first with the names as they are, then with other numbers in
/// them.
bool holds_for_any_numbering(const std::function<bool()>& test);

}  // namespace relay::detail
