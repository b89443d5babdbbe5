// Processes that already know each other through some other runtime, such as MPI.
#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <utility>

#include "relay/base/rank.hpp"

namespace relay {

struct Group {
  /// Copies rank 0's bytes over those of every other rank, or throws. Job::join() calls it once in
  /// each process, unless there is only one, with the same number of bytes in all. They hold the
  /// job's secret.
  using Broadcast = std::function<void(std::span<std::byte> bytes)>;

  Group(Rank own_rank, int process_count, Broadcast from_rank_zero)
      : rank(own_rank), size(process_count), broadcast(std::move(from_rank_zero)) {}

  Rank rank;
  int size;
  Broadcast broadcast;
};

/// Specialise this with `static Group make(Communicator)`, and Job::join() takes that type too.
/// <relay/mpi.hpp> does so for MPI_Comm.
template <typename Communicator>
struct GroupOf {};

}  // namespace relay
