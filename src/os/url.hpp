// An address such as s3://bucket is also a valid relative path, so the kernel would not object.
#pragma once

#include <string_view>

namespace relay::os {

/// Throws MisuseError if it begins with SCHEME:/. One slash will do, since tools that tidy a path
/// fold the two. Call it before making the path absolute.
void refuse_url_for_commits(std::string_view directory);

}  // namespace relay::os
