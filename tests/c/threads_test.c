// A second thread calls while the first is in the middle of a push or pull. The first is held there
// by its item, which lies on a page that may not be touched until the second has called.
#include <convey.h>
#include <pthread.h>
#include <relay.h>
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "harness.h"

enum { before, first_is_held, second_has_called };

static int stage = before;
static void* page;
static size_t page_bytes;
static convey_t* bale;
static relay_conveyor* plain;
static int (*call)(void* item);

static void await_stage(int awaited) {
  while (__atomic_load_n(&stage, __ATOMIC_SEQ_CST) != awaited) sched_yield();
}

static void hold_first(int signal_number) {
  (void)signal_number;
  __atomic_store_n(&stage, first_is_held, __ATOMIC_SEQ_CST);
  await_stage(second_has_called);
}

static void* be_second(void* result) {
  int64_t item = 0;
  await_stage(first_is_held);
  *(int*)result = call(&item);
  CHECK(mprotect(page, page_bytes, PROT_READ | PROT_WRITE) == 0);
  __atomic_store_n(&stage, second_has_called, __ATOMIC_SEQ_CST);
  return NULL;
}

static int push(void* item) {
  return bale ? convey_push(bale, item, 0) : relay_push(plain, 0, item);
}

static int pull(void* item) {
  return bale ? convey_pull(bale, item, NULL) : relay_pull(plain, item, NULL);
}

static bool is_working(bool no_more_pushes) {
  return bale ? convey_advance(bale, no_more_pushes) > 0
              : relay_advance(plain, no_more_pushes) == RELAY_WORKING;
}

static pthread_t start_second(int (*chosen)(void* item), int* result) {
  call = chosen;
  const struct sigaction holding = {.sa_handler = hold_first};
  CHECK(sigaction(SIGSEGV, &holding, NULL) == 0);
  CHECK(mprotect(page, page_bytes, PROT_NONE) == 0);
  pthread_t second;
  CHECK(pthread_create(&second, NULL, be_second, result) == 0);
  return second;
}

static void expect_misuse(void) {
  int64_t item = 0;
  while (is_working(true)) pull(&item);
  relay_failure failure;
  CHECK(relay_job_failure(convey_job(), &failure) == 1);
  CHECK(failure.reason == RELAY_REASON_MISUSE && strstr(failure.message, "two threads at once"));
  CHECK(relay_job_regroup(convey_job(), NULL) == RELAY_OK);
  if (bale) CHECK(convey_free(bale) == convey_OK);
  relay_conveyor_free(plain);

  // The job has recovered only once it has worked again.
  bale = NULL;
  CHECK(relay_conveyor_new(convey_job(), sizeof item, NULL, &plain) == RELAY_OK);
  CHECK(relay_begin(plain, sizeof item, RELAY_WHEN_CLOSED) == RELAY_OK);
  CHECK(push(&item) == 1);
  while (is_working(true)) pull(&item);
  CHECK(relay_advance(plain, true) == RELAY_DONE);
  relay_conveyor_free(plain);
}

static void overlap(int (*chosen)(void* item)) {
  // Afterwards there are both arrivals and room, so that either call takes its fast path.
  int64_t item = 0;
  for (int left = 10; left > 0; --left) CHECK(push(&item) == 1);
  while (pull(&item) != 1) CHECK(is_working(false));
  CHECK(push(&item) == 1);

  page_bytes = (size_t)sysconf(_SC_PAGESIZE);
  CHECK(posix_memalign(&page, page_bytes, page_bytes) == 0);
  int seconds_result = -1;
  const pthread_t second = start_second(chosen, &seconds_result);
  CHECK(call(page) == 1);
  CHECK(pthread_join(second, NULL) == 0);
  CHECK(seconds_result == 0);
  free(page);
  expect_misuse();
}

static void begin_inline(void) {
  bale = convey_new(SIZE_MAX, 0, NULL, convey_opt_SURVIVE | convey_opt_QUIET);
  CHECK(convey_begin(bale, sizeof(int64_t), 0) == convey_OK);
}

static void begin_plain(bool is_elastic) {
  CHECK((is_elastic ? relay_conveyor_new_elastic : relay_conveyor_new)(
            convey_job(), sizeof(int64_t), NULL, &plain) == RELAY_OK);
  CHECK(relay_begin(plain, sizeof(int64_t), RELAY_WHEN_CLOSED) == RELAY_OK);
}

static void an_inline_push_beside_another_is_misuse(void) {
  begin_inline();
  overlap(push);
}

static void a_fixed_push_beside_another_is_misuse(void) {
  begin_plain(false);
  overlap(push);
}

static void an_elastic_push_beside_another_is_misuse(void) {
  begin_plain(true);
  overlap(push);
}

static void an_inline_pull_beside_another_is_misuse(void) {
  begin_inline();
  overlap(pull);
}

static void a_fixed_pull_beside_another_is_misuse(void) {
  begin_plain(false);
  overlap(pull);
}

static int push_elastic(void* item) {
  return convey_epush(bale, sizeof(int64_t), item, 0);
}

// The first is held by a page of the buffer into which the library copies.
static void a_push_beside_the_copy_of_an_epull_is_misuse(void) {
  page_bytes = (size_t)sysconf(_SC_PAGESIZE);
  const size_t bytes = 2 * page_bytes;
  void* const item = calloc(1, bytes);
  bale = convey_new_elastic(bytes, SIZE_MAX, 0, NULL, convey_opt_SURVIVE | convey_opt_QUIET);
  CHECK(convey_begin(bale, sizeof(int64_t), 0) == convey_OK);
  convey_item_t arrival;
  while (convey_epush(bale, bytes, item, 0) != convey_OK) CHECK(is_working(false));
  while (convey_epull(bale, &arrival) != convey_OK) CHECK(is_working(false));
  CHECK(convey_unpull(bale) == convey_OK);
  free(item);

  page = (char*)arrival.data + (page_bytes - (uintptr_t)arrival.data % page_bytes);
  int seconds_result = -1;
  const pthread_t second = start_second(push_elastic, &seconds_result);
  CHECK(convey_epull(bale, &arrival) == convey_OK);
  CHECK(pthread_join(second, NULL) == 0);
  CHECK(seconds_result == 0);
  expect_misuse();
}

int main(int argc, char** argv) {
  const scenario scenarios[] = {
      SCENARIO(an_inline_push_beside_another_is_misuse),
      SCENARIO(a_fixed_push_beside_another_is_misuse),
      SCENARIO(an_elastic_push_beside_another_is_misuse),
      SCENARIO(an_inline_pull_beside_another_is_misuse),
      SCENARIO(a_push_beside_the_copy_of_an_epull_is_misuse),
      SCENARIO(a_fixed_pull_beside_another_is_misuse),
  };
  run_scenario(argc, argv, scenarios, COUNT_OF(scenarios));
  return 0;
}
