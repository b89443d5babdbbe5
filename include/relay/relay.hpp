// All of Relay's C++ interface.
#pragma once

#include "relay/byte_conveyor.hpp"
#include "relay/conveyor.hpp"
#include "relay/job.hpp"
