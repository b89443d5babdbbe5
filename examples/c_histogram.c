// A histogram in C whose bins are spread over the job. If processes are lost, the survivors
// regroup and count again.
//
//   relay run -n 8 --emulate-nodes 2 c-histogram
#include <relay.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { bins_a_process = 1000, rounds = 100 };

// Every process adds one to every bin of the job in each round. Returns how the epoch ended.
static int count(relay_job* job, void* context) {
  uint64_t* const counts = context;
  relay_conveyor* conveyor = NULL;
  int status = relay_conveyor_new(job, sizeof(uint64_t), NULL, &conveyor);
  if (status != RELAY_OK) return status;
  memset(counts, 0, bins_a_process * sizeof counts[0]);

  const uint64_t size = (uint64_t)relay_job_size(job);
  const uint64_t total = size * bins_a_process * rounds;
  uint64_t next = 0;
  relay_begin(conveyor, sizeof(uint64_t), RELAY_WHEN_CLOSED);
  while ((status = relay_advance(conveyor, next == total)) == RELAY_WORKING) {
    for (; next < total; ++next) {
      const uint64_t bin = next / size % bins_a_process;
      if (relay_push(conveyor, (int)(next % size), &bin) <= 0) break;
    }
    uint64_t bin;
    while (relay_pull(conveyor, &bin, NULL) > 0) ++counts[bin];
  }
  relay_conveyor_free(conveyor);
  return status;
}

static bool check(const relay_job* job, const uint64_t counts[]) {
  const int expected = rounds * relay_job_size(job);
  int right = 0;
  for (int bin = 0; bin < bins_a_process; ++bin) right += counts[bin] == (uint64_t)expected;
  printf("rank %d: %d of my %d bins hold %d\n", relay_job_rank(job), right, bins_a_process,
         expected);
  return right == bins_a_process;
}

int main(void) {
  uint64_t counts[bins_a_process];
  relay_job* job = NULL;
  int status = relay_job_join(NULL, &job);
  if (status == RELAY_OK) status = relay_job_run_with_recovery(job, count, counts, NULL);
  if (status != RELAY_DONE) fprintf(stderr, "%s\n", relay_error_message());

  const bool is_right = status == RELAY_DONE && check(job, counts);
  relay_job_free(job);
  return is_right ? EXIT_SUCCESS : EXIT_FAILURE;
}
