// Programs in bale's style in which rank 2 comes to grief. convey_failure_test.py watches what the
// others do. Each that gets past its loop prints "finished".
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

#include "convey.h"
#include "harness.h"

enum { victim = 2, load = 400000 };

// A stand-in for OpenSHMEM, which agrees with Relay until a scenario changes it.
static int pe_offset = 0;

int shmem_my_pe(void) {
  return atoi(getenv("RELAY_RANK")) + pe_offset;
}

int shmem_n_pes(void) {
  return atoi(getenv("RELAY_SIZE"));
}

static bool is_victim(void) {
  return shmem_my_pe() == victim;
}

static void be_killed(void) {
  raise(SIGKILL);
}

static void exit_as_if_all_were_well(void) {
  exit(EXIT_SUCCESS);
}

// One turn of a histogram's loop. Half way through, the victim meets its fate.
static void push_and_pull(convey_t* conveyor, int64_t* next, void (*fate)(void)) {
  for (; *next < load; ++*next) {
    if (*next == load / 2 && is_victim()) fate();
    if (!convey_push(conveyor, next, *next % relay_job_size(convey_job()))) break;
  }
  for (int64_t item; convey_pull(conveyor, &item, NULL);) continue;
}

static void run_usual_loop(convey_t* conveyor, void (*fate)(void)) {
  int64_t next = 0;
  convey_begin(conveyor, sizeof next, 0);
  while (convey_advance(conveyor, next == load)) push_and_pull(conveyor, &next, fate);
  puts("finished");
}

static void killed_in_the_loop(void) {
  run_usual_loop(convey_new(SIZE_MAX, 0, NULL, convey_opt_QUIET), be_killed);
}

static void killed_in_an_elastic_loop(void) {
  run_usual_loop(convey_new_elastic(8 << 20, SIZE_MAX, 0, NULL, 0), be_killed);
}

static void killed_before_begin(void) {
  convey_t* const conveyor = convey_new(SIZE_MAX, 0, NULL, 0);
  if (is_victim()) be_killed();
  run_usual_loop(conveyor, be_killed);
}

static void exits_in_the_loop(void) {
  run_usual_loop(convey_new(SIZE_MAX, 0, NULL, 0), exit_as_if_all_were_well);
}

static void begins_with_another_size(void) {
  convey_t* const conveyor = convey_new(SIZE_MAX, 0, NULL, 0);
  convey_begin(conveyor, is_victim() ? 16 : 8, 0);
  while (convey_advance(conveyor, true)) continue;
  puts("finished");
}

static void killed_and_the_error_is_missed(void) {
  run_usual_loop(convey_new(SIZE_MAX, 0, NULL, convey_opt_SURVIVE), be_killed);
}

// A second conveyor is open meanwhile, as in a gather, and never hears of the failure itself.
static int run_careful_loop(void) {
  convey_t* const conveyor = convey_new(SIZE_MAX, 0, NULL, convey_opt_SURVIVE);
  convey_t* const second = convey_new(SIZE_MAX, 0, NULL, convey_opt_SURVIVE);
  int64_t next = 0;
  int status = convey_begin(conveyor, sizeof next, 0);
  if (status > 0) status = convey_begin(second, sizeof next, 0);
  while (status > 0 && (status = convey_advance(conveyor, next == load)) > 0) {
    push_and_pull(conveyor, &next, be_killed);
  }
  if (status == convey_DONE) {
    while ((status = convey_advance(second, true)) > 0) continue;
  }
  CHECK(convey_free(conveyor) == convey_OK && convey_free(second) == convey_OK);
  return status;
}

static void killed_and_the_others_regroup(void) {
  CHECK(run_careful_loop() == convey_error_FAILED);
  relay_failure failure;
  CHECK(relay_job_failure(convey_job(), &failure) == 1);
  CHECK(failure.lost_count == 1 && failure.lost[0] == victim);
  CHECK(relay_job_regroup(convey_job(), NULL) == RELAY_OK);
  CHECK(run_careful_loop() == convey_DONE);
  puts("finished");
}

static void another_exits_instead_of_regrouping(void) {
  CHECK(run_careful_loop() == convey_error_FAILED);
  if (shmem_my_pe() == 0) exit(3);
  CHECK(relay_job_regroup(convey_job(), NULL) == RELAY_OK);
  CHECK(run_careful_loop() == convey_error_FAILED);
  relay_failure failure;
  CHECK(relay_job_failure(convey_job(), &failure) == 1);
  CHECK(failure.lost_count == 1 && failure.lost[0] == 0);
  puts("finished");
}

// No item can be that large, which only the victim finds out.
static void meets_an_error_of_its_own(void) {
  convey_t* const open = convey_new(SIZE_MAX, 0, NULL, convey_opt_SURVIVE);
  convey_t* const second = convey_new(SIZE_MAX, 0, NULL, convey_opt_SURVIVE);
  if (convey_begin(open, 8, 0) > 0) {
    CHECK(convey_begin(second, is_victim() ? SIZE_MAX / 4 : 8, 0) == convey_error_FAILED);
  }
  relay_failure failure;
  CHECK(relay_job_failure(convey_job(), &failure) == 1);
  CHECK(failure.reason == RELAY_REASON_ABORTED);
  char message[256];
  snprintf(message, sizeof message, "%s", failure.message);
  CHECK(convey_free(open) == convey_OK && convey_free(second) == convey_OK);
  CHECK(strncmp(message, failure.message, sizeof message - 1) == 0);
  puts("finished");
}

static int begin_without_room(relay_job* job, void* context) {
  (void)context;
  if (relay_job_generation(job) == 0 && is_victim()) {
    char pages[64];
    FILE* const sizes = fopen("/proc/self/statm", "r");
    CHECK(fgets(pages, sizeof pages, sizes) != NULL);
    fclose(sizes);
    const struct rlimit limit = {atol(pages) * sysconf(_SC_PAGESIZE) + (2 << 20), RLIM_INFINITY};
    setrlimit(RLIMIT_AS, &limit);
  }
  convey_t* const conveyor = convey_new_elastic(3 << 20, SIZE_MAX, 0, NULL, convey_opt_SURVIVE);
  int status = convey_begin(conveyor, 8, 0);
  while (status > 0) status = convey_advance(conveyor, true);
  convey_free(conveyor);
  return status < 0 ? RELAY_FAILED : RELAY_DONE;
}

static void is_refused_memory(void) {
  if (relay_job_run_with_recovery(convey_job(), begin_without_room, NULL, NULL) == RELAY_DONE) {
    puts("finished");
  }
}

static void has_another_number_in_shmem(void) {
  if (is_victim()) pe_offset = 1;
  convey_t* const conveyor = convey_new(SIZE_MAX, 0, NULL, 0);
  if (conveyor == NULL) exit(EXIT_FAILURE);
  run_usual_loop(conveyor, be_killed);
}

int main(int argc, char** argv) {
  const scenario scenarios[] = {
      SCENARIO(killed_in_the_loop),
      SCENARIO(killed_in_an_elastic_loop),
      SCENARIO(killed_before_begin),
      SCENARIO(exits_in_the_loop),
      SCENARIO(begins_with_another_size),
      SCENARIO(killed_and_the_error_is_missed),
      SCENARIO(killed_and_the_others_regroup),
      SCENARIO(another_exits_instead_of_regrouping),
      SCENARIO(meets_an_error_of_its_own),
      SCENARIO(is_refused_memory),
      SCENARIO(has_another_number_in_shmem),
  };
  run_scenario(argc, argv, scenarios, COUNT_OF(scenarios));
  return 0;
}
