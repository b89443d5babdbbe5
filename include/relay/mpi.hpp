// Lets Job::join() take an MPI communicator:
//
//   auto job = relay::Job::join(MPI_COMM_WORLD);
//
// Every process of the communicator calls it, and keeps its rank. Relay makes one broadcast, and
// never calls MPI again. All of that is in this header, so one build of Relay suits every MPI.
#pragma once

#include <mpi.h>

#include <string>

#include "relay/job.hpp"

namespace relay {

template <>
struct GroupOf<MPI_Comm> {
  static Group make(MPI_Comm communicator) {
    check_usable(communicator);
    int rank = 0;
    int size = 0;
    check(MPI_Comm_rank(communicator, &rank), "MPI_Comm_rank");
    check(MPI_Comm_size(communicator, &size), "MPI_Comm_size");
    const auto broadcast = [communicator](std::span<std::byte> bytes) {
      const auto count = static_cast<int>(bytes.size());
      check(MPI_Bcast(bytes.data(), count, MPI_BYTE, /*root=*/0, communicator), "MPI_Bcast");
    };
    return {rank, size, broadcast};
  }

 private:
  static void check_usable(MPI_Comm communicator) {
    int has_begun = 0;
    int has_ended = 0;
    MPI_Initialized(&has_begun);
    MPI_Finalized(&has_ended);
    if (has_begun == 0 || has_ended != 0) {
      throw MisuseError("join: use a communicator only between MPI_Init and MPI_Finalize");
    }
    if (communicator == MPI_COMM_NULL) {
      throw MisuseError("join: the communicator is MPI_COMM_NULL. Only its members may join");
    }
    int has_two_groups = 0;
    check(MPI_Comm_test_inter(communicator, &has_two_groups), "MPI_Comm_test_inter");
    if (has_two_groups != 0) {
      throw MisuseError("join: that is an intercommunicator. Call MPI_Intercomm_merge first");
    }
  }

  static void check(int code, const std::string& call) {
    if (code == MPI_SUCCESS) return;
    std::string why(MPI_MAX_ERROR_STRING, '\0');
    int length = 0;
    MPI_Error_string(code, why.data(), &length);
    why.resize(static_cast<std::size_t>(length));
    throw StartupError("the job did not start: " + call + " failed: " + why);
  }
};

}  // namespace relay
