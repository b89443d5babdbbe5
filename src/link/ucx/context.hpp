// How Relay sets UCX up, so that it neither buffers, nor gives up, nor listens more than it must.
#pragma once

#include <memory>

#include "link/adapter.hpp"
#include "link/ucx/library.hpp"

namespace relay::ucx {

using Context = std::unique_ptr<ucp_context, decltype(&ucp_cleanup)>;

/// Throws Error if this host has no device for the fabric.
Context make_context(const Adapter::Settings& settings);

}  // namespace relay::ucx
