#!/usr/bin/env bash
# Promise (docs/state.md): only a job with several Checkpoints must name them. This process is in
# two MPI jobs, and has one for each.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
{ pkg-config --exists ompi-cxx && command -v mpirun.openmpi; } || verdict 2 "it needs Open MPI"
compile "relay ompi-cxx" <<'END'
#include <relay/mpi.hpp>
#include <relay/relay.hpp>

void commit(relay::Job& job, relay::Checkpoints& checkpoints) {
  relay::Updates updates{job};
  relay::Array<long> counts{updates, 10};
  relay::State state{checkpoints, updates};
  const bool is_done = state.run(1, [](std::uint64_t) {}) == relay::Status::done;
  std::puts(is_done ? "done" : job.failure()->message.c_str());
}

int main() {
  int provided = 0;
  MPI_Init_thread(nullptr, nullptr, MPI_THREAD_FUNNELED, &provided);
  auto everyone = relay::Job::join(MPI_COMM_WORLD), team = relay::Job::join(MPI_COMM_SELF);
  relay::Checkpoints of_everyone, of_team;
  commit(team, of_team);
  commit(everyone, of_everyone);
  MPI_Finalize();
}
END
timeout -s KILL 60 mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none -n 2 ./case 2>&1 | tee out
(($(grep -cx "done" out) == 4)) && verdict 0 "OK: both jobs committed"
grep -q 'more than one Checkpoints' out || verdict 2 "the job failed for another reason"
verdict 1 "BUG: a job with one Checkpoints is refused for having more"
