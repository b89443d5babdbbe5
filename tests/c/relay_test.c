// Scenarios for relay.h. Every process of a job runs the one that its argument names.
#include "relay.h"

#include <math.h>
#include <signal.h>
#include <string.h>

#include "harness.h"

enum { batch = 50, most_fixed_bytes = 1000, victim = 2 };

typedef enum { one_by_one, to_many_targets, to_one_target } manner;

static relay_job* job;
static int rank;
static int size;

static void note_place(void) {
  rank = relay_job_rank(job);
  size = relay_job_size(job);
}

static bool error_mentions(const char* text) {
  return strstr(relay_error_message(), text) != NULL;
}

// An elastic one has so little room that the larger of the varied sizes must ask for it.
static relay_conveyor* make_conveyor(bool is_elastic) {
  const relay_conveyor_options options = {.memory_bytes = 1 << 20, .assembly_bytes = 1 << 16};
  relay_conveyor* conveyor = NULL;
  CHECK((is_elastic ? relay_conveyor_new_elastic(job, largest_item_bytes, &options, &conveyor)
                    : relay_conveyor_new(job, most_fixed_bytes, &options, &conveyor)) == RELAY_OK);
  return conveyor;
}

static void for_both_kinds(void (*run)(relay_conveyor*)) {
  for (int is_elastic = 0; is_elastic <= 1; ++is_elastic) {
    relay_conveyor* const conveyor = make_conveyor(is_elastic);
    run(conveyor);
    relay_conveyor_free(conveyor);
  }
}

static int finish_without_items(relay_conveyor* conveyor) {
  int status = RELAY_WORKING;
  while (status == RELAY_WORKING) status = relay_advance(conveyor, true);
  return status;
}

// Offers a batch of this process's items, from number `next` on. Each target gets `each` of them.
static ptrdiff_t push_some(relay_conveyor* conveyor, manner how, size_t bytes, int next, int each) {
  static char items[batch * most_fixed_bytes];
  int targets[batch];
  const int left = how == to_one_target ? each - next % each : each * size - next;
  const int count = how == one_by_one ? 1 : left < batch ? left : batch;
  for (int index = 0; index < count; ++index) {
    const int number = next + index;
    targets[index] = how == to_one_target ? number / each : number % size;
    const int place = how == to_one_target ? number % each : number / size;
    write_item(items + index * bytes, bytes, rank, targets[index], place);
  }
  if (how == one_by_one) return relay_push(conveyor, targets[0], items);
  if (how == to_one_target) return relay_push_many_to(conveyor, targets[0], items, count);
  return relay_push_many(conveyor, targets, items, count);
}

static ptrdiff_t pull_some(relay_conveyor* conveyor, manner how, size_t bytes, int pulled_from[]) {
  static char items[batch * most_fixed_bytes];
  int senders[batch];
  const ptrdiff_t count = how == one_by_one ? relay_pull(conveyor, items, senders)
                                            : relay_pull_many(conveyor, items, senders, batch);
  CHECK(count >= 0);
  for (ptrdiff_t index = 0; index < count; ++index) {
    const int from = senders[index];
    CHECK(is_item(items + index * bytes, bytes, from, rank, pulled_from[from]++));
  }
  return count;
}

// One epoch in which all send to all, and check what they get. Unless `fatal_item` is 0, this
// process is killed once it has pushed that many.
static int exchange(relay_conveyor* conveyor, manner how, size_t bytes, int each, int fatal_item) {
  int pulled_from[most_ranks] = {0};
  int next = 0;
  int status;
  CHECK(relay_begin(conveyor, bytes, RELAY_WHEN_CLOSED) == RELAY_OK);
  while ((status = relay_advance(conveyor, next == each * size)) == RELAY_WORKING) {
    for (ptrdiff_t taken = 1; taken > 0 && next < each * size; next += (int)taken) {
      if (fatal_item > 0 && next >= fatal_item) raise(SIGKILL);
      taken = push_some(conveyor, how, bytes, next, each);
      CHECK(taken >= 0);
    }
    while (pull_some(conveyor, how, bytes, pulled_from) > 0) continue;
  }
  for (int from = 0; status == RELAY_DONE && from < size; ++from) CHECK(pulled_from[from] == each);
  return status;
}

static void batches_are_lent_in_order(void) {
  enum { bytes = 12, each = 3000 };
  relay_conveyor* const conveyor = make_conveyor(false);
  relay_conveyor* const elastic = make_conveyor(true);
  relay_batch lent;
  int senders[batch];
  int pulled_from[most_ranks] = {0};
  int next = 0;
  CHECK(relay_pull_batch(elastic, &lent, senders, batch) == RELAY_ERROR_MISUSE);
  CHECK(relay_begin(conveyor, bytes, RELAY_WHEN_CLOSED) == RELAY_OK);
  while (relay_advance(conveyor, next == each * size) == RELAY_WORKING) {
    if (next < each * size) next += (int)push_some(conveyor, to_many_targets, bytes, next, each);
    const ptrdiff_t count = relay_pull_batch(conveyor, &lent, senders, batch);
    CHECK(count >= 0 && count <= batch);
    for (ptrdiff_t index = 0; index < count; ++index) {
      const char* const item = (const char*)lent.first + index * lent.stride_bytes;
      CHECK(is_item(item, bytes, senders[index], rank, pulled_from[senders[index]]++));
    }
  }
  for (int from = 0; from < size; ++from) CHECK(pulled_from[from] == each);
  relay_conveyor_free(elastic);
  relay_conveyor_free(conveyor);
}

static void exchange_in_every_way(relay_conveyor* conveyor) {
  const size_t sizes[] = {1, 4, 8, 16, 24, 32, 33, most_fixed_bytes};
  uint64_t items = 0;
  for (size_t index = 0; index < COUNT_OF(sizes); ++index) {
    const int each = sizes[index] == most_fixed_bytes ? 300 : 3000;
    for (manner how = one_by_one; how <= to_one_target; ++how) {
      CHECK(exchange(conveyor, how, sizes[index], each, 0) == RELAY_DONE);
      items += (uint64_t)each * size;
    }
  }
  relay_statistics statistics;
  CHECK(relay_conveyor_statistics(conveyor, &statistics) == RELAY_OK);
  CHECK(statistics.pushed == items && statistics.pulled == items);
  CHECK(statistics.epochs_done == 3 * COUNT_OF(sizes));
  // On three hops a process may have no link to another node, but the root of the tree has.
  const bool has_network = relay_job_node_count(job) > 1;
  const bool may_lack_links = has_network && rank != 0 && statistics.hops == 3;
  if (!may_lack_links) CHECK((statistics.wire_bytes > 0) == has_network);
}

static void items_arrive_once_and_in_order(void) {
  for_both_kinds(exchange_in_every_way);
}

static void sized_items_arrive_whole_though_some_are_put_back(void) {
  static char item[largest_item_bytes];
  // The last item is the largest, so the close comes while part of it has yet to leave.
  const int each = 51;
  int pulled_from[most_ranks] = {0};
  int next = 0;
  int pulls = 0;
  int status;
  relay_conveyor* const conveyor = make_conveyor(true);
  CHECK(relay_begin(conveyor, 0, RELAY_WHEN_CLOSED) == RELAY_OK);
  while ((status = relay_advance(conveyor, next == each * size)) == RELAY_WORKING) {
    for (; next < each * size; ++next) {
      const size_t bytes = varied_size(next / size);
      write_item(item, bytes, rank, next % size, next / size);
      if (relay_push_sized(conveyor, next % size, item, bytes) != 1) break;
      // An accepted item is Relay's, even if it has not left yet.
      memset(item, 0, bytes);
    }
    relay_item arrival;
    while (relay_pull_sized(conveyor, &arrival) == 1) {
      const int place = pulled_from[arrival.from];
      CHECK(arrival.bytes == varied_size(place));
      CHECK(is_item(arrival.data, arrival.bytes, arrival.from, rank, place));
      if (++pulls % 3 == 0) {
        CHECK(relay_unpull(conveyor) == RELAY_OK);
        break;
      }
      ++pulled_from[arrival.from];
    }
  }
  CHECK(status == RELAY_DONE);
  for (int from = 0; from < size; ++from) CHECK(pulled_from[from] == each);
  relay_conveyor_free(conveyor);
}

static void hold_an_item_back(relay_conveyor* conveyor) {
  int item = rank;
  CHECK(relay_begin(conveyor, sizeof item, RELAY_WHEN_CLOSED) == RELAY_OK);
  CHECK(relay_push(conveyor, rank, &item) == 1);
  for (const double until = now_s() + 0.2; now_s() < until;) {
    CHECK(relay_advance(conveyor, true) == RELAY_WORKING);
    if (relay_pull(conveyor, &item, NULL) != 1) continue;
    CHECK(relay_unpull(conveyor) == RELAY_OK);
    CHECK(relay_unpull(conveyor) == RELAY_ERROR_MISUSE);
  }
  while (relay_pull(conveyor, &item, NULL) == 0) {
    CHECK(relay_advance(conveyor, true) == RELAY_WORKING);
  }
  CHECK(item == rank);
  CHECK(finish_without_items(conveyor) == RELAY_DONE);
}

static void an_item_put_back_holds_back_done(void) {
  for_both_kinds(hold_an_item_back);
}

// Every process starts a token round the ring, so every process sees as many as one makes steps.
static void pass_tokens_round(relay_conveyor* conveyor) {
  const int steps = 30;
  int held[most_ranks] = {steps};
  int held_count = 1;
  int seen = 0;
  int status;
  CHECK(relay_begin(conveyor, sizeof held[0], RELAY_WHEN_QUIET) == RELAY_OK);
  while ((status = relay_advance(conveyor, held_count == 0)) == RELAY_WORKING) {
    for (int token; relay_pull(conveyor, &token, NULL) == 1; ++seen) {
      if (token > 1) held[held_count++] = token - 1;
    }
    while (held_count > 0 && relay_push(conveyor, (rank + 1) % size, &held[held_count - 1]) == 1) {
      --held_count;
    }
  }
  CHECK(status == RELAY_DONE && seen == steps);
}

static void a_quiet_ending_waits_for_what_deliveries_push(void) {
  for_both_kinds(pass_tokens_round);
}

static void misuse_conveyor(relay_conveyor* conveyor) {
  int items[3] = {0};
  const int targets[3] = {rank, size, rank};
  CHECK(relay_push(conveyor, 0, items) == RELAY_ERROR_MISUSE && error_mentions("begin"));
  CHECK(relay_pull(conveyor, items, NULL) == RELAY_ERROR_MISUSE);
  CHECK(relay_advance(conveyor, true) == RELAY_ERROR_MISUSE);
  CHECK(relay_unpull(conveyor) == RELAY_ERROR_MISUSE);
  CHECK(relay_begin(conveyor, 1, (relay_ending)99) == RELAY_ERROR_MISUSE);
  CHECK(relay_begin(conveyor, largest_item_bytes + 1, RELAY_WHEN_CLOSED) == RELAY_ERROR_MISUSE);

  CHECK(relay_begin(conveyor, sizeof items[0], RELAY_WHEN_CLOSED) == RELAY_OK);
  CHECK(relay_begin(conveyor, 1, RELAY_WHEN_CLOSED) == RELAY_ERROR_MISUSE);
  CHECK(relay_push(conveyor, -1, items) == RELAY_ERROR_MISUSE && error_mentions("rank -1"));
  CHECK(relay_push(conveyor, 0, NULL) == RELAY_ERROR_MISUSE && error_mentions("NULL"));
  CHECK(relay_push_sized(conveyor, 0, items, largest_item_bytes + 1) == RELAY_ERROR_MISUSE);
  CHECK(relay_push_many(conveyor, targets, items, 3) == 1);
  CHECK(relay_push_many(conveyor, targets + 1, items, 2) == RELAY_ERROR_MISUSE);

  CHECK(relay_advance(conveyor, true) == RELAY_WORKING);
  CHECK(relay_push(conveyor, 0, items) == RELAY_ERROR_MISUSE && error_mentions("closed"));
  ptrdiff_t pulled = 0;
  while (relay_advance(conveyor, true) == RELAY_WORKING) {
    pulled += relay_pull_many(conveyor, items, NULL, 3);
  }
  CHECK(pulled == 1 && relay_advance(conveyor, true) == RELAY_DONE);
}

static void misuse_is_an_error_code_and_changes_nothing(void) {
  for_both_kinds(misuse_conveyor);
  CHECK(relay_advance(NULL, true) == RELAY_ERROR_MISUSE);
  CHECK(relay_job_rank(NULL) == RELAY_ERROR_MISUSE);
  CHECK(relay_job_node_of(job, size) == RELAY_ERROR_MISUSE);
  CHECK(relay_job_host_of(job, size) == NULL && relay_job_host_of(job, rank) != NULL);
}

static void options_are_obeyed_or_refused(void) {
  relay_conveyor* conveyor = NULL;
  relay_conveyor_options options = {.memory_bytes = 100};
  CHECK(relay_conveyor_new(job, 8, &options, &conveyor) == RELAY_ERROR_MISUSE && conveyor == NULL);
  options = (relay_conveyor_options){.max_nap_s = NAN};
  CHECK(relay_conveyor_new(job, 8, &options, &conveyor) == RELAY_ERROR_MISUSE);
  CHECK(error_mentions("max_nap_s"));
  options = (relay_conveyor_options){.fabric = 99};
  CHECK(relay_conveyor_new(job, 8, &options, &conveyor) == RELAY_ERROR_MISUSE);

  options = (relay_conveyor_options){.memory_bytes = 600000, .hops = 2, .max_nap_s = RELAY_OFF};
  CHECK(relay_conveyor_new(job, 8, &options, &conveyor) == RELAY_OK);
  if (rank == 0) sleep_s(0.1);
  CHECK(exchange(conveyor, one_by_one, 8, 10, 0) == RELAY_DONE);
  relay_statistics statistics;
  CHECK(relay_conveyor_statistics(conveyor, &statistics) == RELAY_OK);
  CHECK(statistics.hops == 2 && statistics.naps == 0 && statistics.memory_bound_bytes <= 600000);
  relay_conveyor_free(conveyor);

  relay_job* other = NULL;
  const relay_job_options backwards = {.first_port = 9, .last_port = 8};
  CHECK(relay_job_join(&backwards, &other) == RELAY_ERROR_MISUSE && other == NULL);
}

static void lose_a_rank(relay_conveyor* conveyor) {
  relay_failure failure;
  CHECK(relay_job_failure(job, &failure) == 0);
  CHECK(exchange(conveyor, to_many_targets, 16, 100000, rank == victim ? 50000 : 0) ==
        RELAY_FAILED);
  CHECK(relay_job_failure(job, &failure) == 1 && error_mentions(failure.message));
  CHECK(exchange(conveyor, one_by_one, 8, 1, 0) == RELAY_FAILED);

  const int old_rank = rank;
  const int old_size = size;
  CHECK(relay_job_regroup(job, NULL) == RELAY_OK);
  note_place();
  CHECK(failure.reason == RELAY_REASON_LOST && failure.lost_count == 1 && *failure.lost == victim);
  CHECK(size == old_size - 1 && rank == old_rank - (old_rank > victim));
  int answer = -1;
  CHECK(relay_job_previous_rank(job, rank, &answer) == 1 && answer == old_rank);
  CHECK(relay_job_rank_of_previous(job, victim, &answer) == 0);

  relay_conveyor* const fresh = make_conveyor(false);
  CHECK(exchange(fresh, to_many_targets, 16, 10000, 0) == RELAY_DONE);
  relay_conveyor_free(fresh);
}

static void survivors_learn_who_was_killed_and_regroup(void) {
  for_both_kinds(lose_a_rank);
  CHECK(relay_job_generation(job) == 2 && relay_job_launch_rank(job, victim) == victim + 2);
  int missing[2] = {-1, -1};
  CHECK(relay_job_missing_ranks(job, NULL, 0) == 2);
  CHECK(relay_job_missing_ranks(job, missing, 1) == 2 && missing[0] == victim && missing[1] == -1);
  CHECK(relay_job_missing_ranks(job, missing, 2) == 2 && missing[1] == victim + 1);
}

static int lose_a_rank_while_any_are_due(relay_job* current, void* context) {
  int* const losses_due = context;
  CHECK(current == job);
  note_place();
  const bool dies = (*losses_due)-- > 0 && rank == victim;
  relay_conveyor* const conveyor = make_conveyor(false);
  const int status = exchange(conveyor, to_many_targets, 16, 100000, dies ? 50000 : 0);
  relay_conveyor_free(conveyor);
  return status;
}

static int run_out_of_memory(relay_job* current, void* context) {
  (void)current, (void)context;
  return RELAY_ERROR_MEMORY;
}

static void recovery_redoes_a_phase_up_to_its_bound(void) {
  const relay_recovery_options twice = {.max_regroups = 2};
  int losses_due = 1;
  CHECK(relay_job_run_with_recovery(job, lose_a_rank_while_any_are_due, &losses_due, NULL) ==
        RELAY_DONE);
  CHECK(relay_job_generation(job) == 1 && size == 5);
  CHECK(relay_job_run_with_recovery(job, run_out_of_memory, NULL, NULL) == RELAY_ERROR_MEMORY);
  CHECK(relay_job_run_with_recovery(job, NULL, NULL, NULL) == RELAY_ERROR_MISUSE);

  losses_due = 100;
  CHECK(relay_job_run_with_recovery(job, lose_a_rank_while_any_are_due, &losses_due, &twice) ==
        RELAY_FAILED);
  /* The phase that was done has reset the count. */
  CHECK(relay_job_generation(job) == 3 && error_mentions("max_regroups is 2"));
  CHECK(relay_job_regroup(job, NULL) == RELAY_OK);
  losses_due = 0;
  CHECK(relay_job_run_with_recovery(job, lose_a_rank_while_any_are_due, &losses_due, NULL) ==
        RELAY_DONE);
}

static void an_abort_reaches_everyone(void) {
  relay_conveyor* const conveyor = make_conveyor(false);
  if (rank == 1) CHECK(relay_job_abort(job, "the input is empty") == RELAY_OK);
  CHECK(exchange(conveyor, one_by_one, 8, 1000, 0) == RELAY_FAILED);
  relay_failure failure;
  CHECK(relay_job_failure(job, &failure) == 1 && error_mentions("the input is empty"));
  CHECK(failure.reason == RELAY_REASON_ABORTED && failure.lost_count == 0);
  relay_conveyor_free(conveyor);
  CHECK(relay_job_regroup(job, NULL) == RELAY_OK);
}

static void an_item_beyond_the_targets_bound_fails_the_epoch(void) {
  const char item[200] = {0};
  relay_conveyor* conveyor = NULL;
  CHECK(relay_conveyor_new_elastic(job, rank == 0 ? sizeof item : 8, NULL, &conveyor) == RELAY_OK);
  CHECK(relay_begin(conveyor, 0, RELAY_WHEN_CLOSED) == RELAY_OK);
  if (rank == 0) CHECK(relay_push_sized(conveyor, 1, item, sizeof item) == 1);
  int status;
  relay_item arrival;
  while ((status = relay_advance(conveyor, true)) == RELAY_WORKING) {
    CHECK(relay_pull_sized(conveyor, &arrival) == 0);
  }
  CHECK(status == RELAY_FAILED && error_mentions("same bound"));
  relay_conveyor_free(conveyor);
  CHECK(relay_job_regroup(job, NULL) == RELAY_OK);
}

static void assembly_sizes_that_differ_are_misuse(void) {
  const size_t sizes_of_rank_0[] = {4000000, 50000};
  for (int round = 0; round < 2; ++round) {
    relay_conveyor* conveyor = NULL;
    const size_t bytes = rank == 0 ? sizes_of_rank_0[round] : 100000;
    const relay_conveyor_options options = {.assembly_bytes = bytes};
    CHECK(relay_conveyor_new_elastic(job, 100000, &options, &conveyor) == RELAY_OK);
    CHECK(relay_begin(conveyor, 0, RELAY_WHEN_CLOSED) == RELAY_OK);
    int status = RELAY_WORKING;
    while (status == RELAY_WORKING) status = relay_advance(conveyor, true);
    CHECK(status == RELAY_FAILED && error_mentions("different item sizes"));
    relay_conveyor_free(conveyor);
    CHECK(relay_job_regroup(job, NULL) == RELAY_OK);
  }
}

// The others' items have to ask for room. Those of rank 0 do too in the first round only.
static void large_bounds_that_differ_are_misuse(void) {
  const size_t bounds_of_rank_0[] = {1100000, 1000};
  for (int round = 0; round < 2; ++round) {
    relay_conveyor* conveyor = NULL;
    const size_t bound = rank == 0 ? bounds_of_rank_0[round] : 2000000;
    CHECK(relay_conveyor_new_elastic(job, bound, NULL, &conveyor) == RELAY_OK);
    CHECK(relay_begin(conveyor, 0, RELAY_WHEN_CLOSED) == RELAY_OK);
    int status = RELAY_WORKING;
    while (status == RELAY_WORKING) status = relay_advance(conveyor, true);
    CHECK(status == RELAY_FAILED && error_mentions("different item sizes"));
    relay_conveyor_free(conveyor);
    CHECK(relay_job_regroup(job, NULL) == RELAY_OK);
  }
}

// Its items have the size of their cells.
static void a_plain_conveyor_beside_elastic_ones_is_misuse(void) {
  relay_conveyor* conveyor = NULL;
  CHECK((rank == 0 ? relay_conveyor_new : relay_conveyor_new_elastic)(job, 32, NULL, &conveyor) ==
        RELAY_OK);
  CHECK(relay_begin(conveyor, 32, RELAY_WHEN_CLOSED) == RELAY_OK);
  int status = RELAY_WORKING;
  while (status == RELAY_WORKING) status = relay_advance(conveyor, true);
  CHECK(status == RELAY_FAILED && error_mentions("different item sizes"));
  relay_conveyor_free(conveyor);
  CHECK(relay_job_regroup(job, NULL) == RELAY_OK);
}

static void a_large_push_after_coming_to_rest_is_misuse(void) {
  static char item[100000];
  relay_conveyor* conveyor = NULL;
  const relay_conveyor_options options = {.assembly_bytes = 50000};
  CHECK(relay_conveyor_new_elastic(job, sizeof item, &options, &conveyor) == RELAY_OK);
  CHECK(relay_begin(conveyor, 0, RELAY_WHEN_QUIET) == RELAY_OK);
  int status = relay_advance(conveyor, true);
  CHECK(relay_push_sized(conveyor, rank, item, sizeof item) == RELAY_ERROR_MISUSE);
  while (status == RELAY_WORKING) status = relay_advance(conveyor, true);
  CHECK(status == RELAY_DONE);
  relay_conveyor_free(conveyor);
}

// The group numbers the job's processes backwards, so its rank 0 is the job's last.
static int broadcast_from_last(void* bytes, size_t count, void* context) {
  relay_conveyor* const conveyor = context;
  CHECK(relay_begin(conveyor, count, RELAY_WHEN_CLOSED) == RELAY_OK);
  int next = rank == size - 1 ? 0 : size;
  int status;
  while ((status = relay_advance(conveyor, next == size)) == RELAY_WORKING) {
    while (next < size && relay_push(conveyor, next, bytes) == 1) ++next;
    CHECK(relay_pull(conveyor, bytes, NULL) >= 0);
  }
  return status;
}

static int fail_to_broadcast(void* bytes, size_t count, void* context) {
  (void)bytes, (void)count, (void)context;
  return 17;
}

static void a_group_keeps_its_ranks(void) {
  relay_conveyor* const carrier = make_conveyor(true);
  relay_group group = {size - 1 - rank, size, fail_to_broadcast, carrier};
  relay_job* const whole = job;
  CHECK(relay_job_join_group(&group, NULL, &job) == RELAY_ERROR_STARTUP && error_mentions("17"));
  group.broadcast = broadcast_from_last;
  CHECK(relay_job_join_group(&group, NULL, &job) == RELAY_OK);
  note_place();
  CHECK(rank == group.rank && size == group.size);

  relay_conveyor* const conveyor = make_conveyor(false);
  CHECK(exchange(conveyor, one_by_one, 8, 1000, 0) == RELAY_DONE);
  relay_conveyor_free(conveyor);
  relay_conveyor_free(carrier);
  relay_job_free(whole);
}

static void collectives_agree_with_serial_answers(void) {
  relay_collectives* all = NULL;
  CHECK(relay_collectives_new(job, NULL, &all) == RELAY_OK);
  CHECK(relay_barrier(NULL) == RELAY_ERROR_MISUSE);
  CHECK(relay_broadcast(all, NULL, 1, 0) == RELAY_ERROR_MISUSE);
  CHECK(relay_barrier(all) == RELAY_DONE);

  int last = rank;
  CHECK(relay_broadcast(all, &last, sizeof last, size - 1) == RELAY_DONE && last == size - 1);
  int ranks[most_ranks];
  CHECK(relay_all_gather(all, &rank, sizeof rank, ranks) == RELAY_DONE);
  for (int other = 0; other < size; ++other) CHECK(ranks[other] == other);

  int64_t sums[] = {-1, rank};
  CHECK(relay_all_reduce(all, sums, 2, RELAY_INT64, RELAY_ADD) == RELAY_DONE);
  CHECK(sums[0] == -size && sums[1] == size * (size - 1) / 2);
  double least = 0.5 - rank;
  CHECK(relay_all_reduce(all, &least, 1, RELAY_DOUBLE, RELAY_MIN) == RELAY_DONE);
  CHECK(least == 1.5 - size);
  uint64_t greatest = rank == 0 ? UINT64_MAX : 1;
  CHECK(relay_all_reduce(all, &greatest, 1, RELAY_UINT64, RELAY_MAX) == RELAY_DONE);
  CHECK(greatest == UINT64_MAX);
  uint64_t offset = 3;
  CHECK(relay_prefix_sum(all, &offset, 1, RELAY_UINT64) == RELAY_DONE && offset == 3U * rank);
  relay_collectives_free(all);
}

static void a_broadcast_of_differing_sizes_is_misuse(void) {
  relay_collectives* all = NULL;
  CHECK(relay_collectives_new(job, NULL, &all) == RELAY_OK);
  int data[] = {rank, rank};
  CHECK(relay_broadcast(all, data, rank == 1 ? sizeof(int) : sizeof data, 0) == RELAY_FAILED);
  CHECK(error_mentions("length") && data[0] == rank && data[1] == rank);
  relay_collectives_free(all);
  CHECK(relay_job_regroup(job, NULL) == RELAY_OK);
  collectives_agree_with_serial_answers();
}

int main(int argc, char** argv) {
  const scenario scenarios[] = {
      SCENARIO(items_arrive_once_and_in_order),
      SCENARIO(sized_items_arrive_whole_though_some_are_put_back),
      SCENARIO(batches_are_lent_in_order),
      SCENARIO(an_item_put_back_holds_back_done),
      SCENARIO(a_quiet_ending_waits_for_what_deliveries_push),
      SCENARIO(misuse_is_an_error_code_and_changes_nothing),
      SCENARIO(options_are_obeyed_or_refused),
      SCENARIO(survivors_learn_who_was_killed_and_regroup),
      SCENARIO(a_group_keeps_its_ranks),
      SCENARIO(recovery_redoes_a_phase_up_to_its_bound),
      SCENARIO(collectives_agree_with_serial_answers),
      SCENARIO(a_broadcast_of_differing_sizes_is_misuse),
      SCENARIO(an_abort_reaches_everyone),
      SCENARIO(an_item_beyond_the_targets_bound_fails_the_epoch),
      SCENARIO(large_bounds_that_differ_are_misuse),
      SCENARIO(a_plain_conveyor_beside_elastic_ones_is_misuse),
      SCENARIO(assembly_sizes_that_differ_are_misuse),
      SCENARIO(a_large_push_after_coming_to_rest_is_misuse),
  };
  CHECK(relay_job_join(NULL, &job) == RELAY_OK);
  note_place();
  run_scenario(argc, argv, scenarios, COUNT_OF(scenarios));
  relay_job_free(job);
  return 0;
}
