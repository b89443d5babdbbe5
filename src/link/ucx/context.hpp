// How Relay sets UCX up, so that it neither buffers, nor gives up, nor listens more than it must.
#pragma once

#include <memory>

#include "link/adapter.hpp"
#include "link/ucx/library.hpp"

namespace relay::ucx {

using Context = std::unique_ptr<ucp_context, decltype(&ucp_cleanup)>;

/// If this host has no device for the fabric with a port that is up, returns null if
/// `may_lack_device`, and otherwise throws Error.
Context make_context(const Adapter::Settings& settings, bool may_lack_device);

}  // namespace relay::ucx
