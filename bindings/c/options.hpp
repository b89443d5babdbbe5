// Turns the option structs of relay.h, where zero means "not given", into those of the library.
#pragma once

#include <cstddef>

#include "relay.h"
#include "relay/base/options.hpp"

namespace relay::c {

// Each takes NULL too.
JobOptions translate(const relay_job_options* options);
RegroupOptions translate(const relay_regroup_options* options);
RecoveryOptions translate(const relay_recovery_options* options);
ConveyorOptions translate(const relay_conveyor_options* options);
std::size_t assembly_bytes(const relay_conveyor_options* options);

}  // namespace relay::c
