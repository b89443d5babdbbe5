// The libraries that decode files report a refusal of the system's as they do damage. These tell a
// process that lacks something from a file that is bad.
#pragma once

#include <functional>
#include <string_view>

namespace relay::reads {

/// For a call that has failed, and found errno at zero.
void throw_if_refused(std::string_view file_name);

/// For a `look` at that file that has thrown Malformed, since errno is often overwritten by then.
/// It throws the lack unless there are descriptors to spare, and a second look throws that too.
void confirm_fault(std::string_view file_name, const std::function<void()>& look);

}  // namespace relay::reads
