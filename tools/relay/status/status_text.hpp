// A job's status for people.
#pragma once

#include <string>

#include "status/digest.hpp"

namespace relay::tool {

/// `status` is a digest, with the job's name and program added.
std::string status_text(const Json& status);

}  // namespace relay::tool
