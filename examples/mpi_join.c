// A Relay job of an MPI communicator, from C.
//
//   mpirun -n 6 mpi-join-c
#include <mpi.h>
#include <relay.h>
#include <stdio.h>
#include <stdlib.h>

static int broadcast(void* bytes, size_t count, void* communicator) {
  return MPI_Bcast(bytes, (int)count, MPI_BYTE, 0, *(MPI_Comm*)communicator) != MPI_SUCCESS;
}

int main(int argc, char** argv) {
  int provided = 0;
  MPI_Comm communicator = MPI_COMM_WORLD;
  relay_group group = {.broadcast = broadcast, .context = &communicator};
  relay_job* job = NULL;

  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
  MPI_Comm_rank(communicator, &group.rank);
  MPI_Comm_size(communicator, &group.size);
  if (relay_job_join_group(&group, NULL, &job) != RELAY_OK) {
    fprintf(stderr, "%s\n", relay_error_message());
    MPI_Abort(communicator, EXIT_FAILURE);
  }
  printf("MPI's rank %d is Relay's %d of %d\n", group.rank, relay_job_rank(job),
         relay_job_size(job));

  relay_job_free(job);
  MPI_Finalize();
  return EXIT_SUCCESS;
}
