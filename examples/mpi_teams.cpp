// Relay inside an MPI program: one job of all the processes, and at the same time one for each
// half.
//
//   mpirun -n 6 mpi-teams
#include <mpi.h>

#include <cstdio>
#include <cstdlib>
#include <relay/mpi.hpp>
#include <relay/relay.hpp>

namespace {

/// Every process sends its number to every process of the job, which adds them up.
int sum_over(relay::Job& job, int number) {
  relay::Conveyor<int> conveyor{job};
  conveyor.begin();
  relay::Rank next = 0;
  int sum = 0;
  while (conveyor.advance(/*no_more_pushes=*/next == job.size()) == relay::Status::working) {
    while (next < job.size() && conveyor.push(next, number)) ++next;
    while (auto arrival = conveyor.pull()) sum += arrival->item;
  }
  if (auto failure = conveyor.failure()) {
    std::fprintf(stderr, "%s\n", failure->message.c_str());
    MPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
  }
  return sum;
}

/// Whether Relay and MPI agree on this process's rank, and on the sum.
bool agrees_with_mpi(relay::Job& job, MPI_Comm communicator, int number) {
  int rank = 0;
  int sum = 0;
  MPI_Comm_rank(communicator, &rank);
  MPI_Allreduce(&number, &sum, 1, MPI_INT, MPI_SUM, communicator);
  return sum_over(job, number) == sum && job.rank() == rank;
}

}  // namespace

int main(int argc, char** argv) {
  // Relay has a thread of its own, which never calls MPI.
  int provided = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm half = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, /*color=*/rank % 2, /*key=*/-rank, &half);

  auto everyone = relay::Job::join(MPI_COMM_WORLD);
  auto team = relay::Job::join(half);
  const bool is_team_right = agrees_with_mpi(team, half, rank);
  const bool is_right = agrees_with_mpi(everyone, MPI_COMM_WORLD, rank) && is_team_right;
  if (team.rank() == 0) {
    std::printf("a team of %d on %d nodes, in a job of %d: %s\n", team.size(), team.node_count(),
                everyone.size(), is_right ? "right" : "WRONG");
  }

  MPI_Comm_free(&half);
  MPI_Finalize();
  return is_right ? EXIT_SUCCESS : EXIT_FAILURE;
}
