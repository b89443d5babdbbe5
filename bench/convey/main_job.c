// relay-bench's main job as a program for bale's Conveyors: random 16-byte updates, added to a
// table at their target. It uses only convey.h and OpenSHMEM, so it can be built with either
// library.
//
//   oshrun -n 32 convey-main-job ITEMS_EACH uniform|hot [BUFFER_BYTES]
#include <shmem.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "convey.h"

enum { table_entries = 65536 };

typedef struct {
  uint64_t key;
  uint64_t value;
} update;

typedef struct {
  uint64_t first_state;
  uint64_t items;
  uint64_t ranks;
  /// Keys whose fraction is below this go to rank 0.
  uint32_t hot_fraction;
} workload;

static const uint64_t state_step = 0x9e3779b97f4a7c15;

static uint64_t table[table_entries];

static uint64_t key_at(uint64_t state) {
  const __uint128_t product = (__uint128_t)state * (state ^ 0xe7037ed1a0b428db);
  return (uint64_t)(product >> 64) ^ (uint64_t)product;
}

static uint64_t value_of(uint64_t key) {
  return key * 0xd1342543de82ef95;
}

static int64_t owner_of(uint64_t key, workload work) {
  const uint64_t scaled = (key >> 32) * work.ranks;
  return (int64_t)(scaled >> 32) * ((uint32_t)scaled >= work.hot_fraction);
}

static uint64_t weight_of(uint64_t entry, int64_t rank) {
  return key_at((entry + (uint64_t)rank * table_entries + 1) * state_step) | 1;
}

static double now_s(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec * 1e-9;
}

static void run_epoch(convey_t* conveyor, workload work) {
  uint64_t state = work.first_state;
  const uint64_t end = state + work.items * state_step;
  while (convey_advance(conveyor, state == end)) {
    for (; state != end; state += state_step) {
      const uint64_t key = key_at(state);
      const update made = {key, value_of(key)};
      if (!convey_push(conveyor, &made, owner_of(key, work))) break;
    }
    for (const update* arrived; (arrived = convey_apull(conveyor, NULL)) != NULL;) {
      table[arrived->key % table_entries] += arrived->value;
    }
  }
}

/// What this process sent less what it holds, weighted by place. The job's sum must be zero.
static uint64_t imbalance_of(workload work) {
  uint64_t sum = 0;
  for (uint64_t item = 0; item < work.items; ++item) {
    const uint64_t key = key_at(work.first_state + item * state_step);
    sum += weight_of(key % table_entries, owner_of(key, work)) * value_of(key);
  }
  for (uint64_t entry = 0; entry < table_entries; ++entry) {
    sum -= weight_of(entry, shmem_my_pe()) * table[entry];
  }
  return sum;
}

static struct {
  uint64_t imbalance;
  double seconds;
} outcome;

static bool report(workload work) {
  for (int rank = 1; rank < shmem_n_pes(); ++rank) {
    uint64_t imbalance;
    shmem_getmem(&imbalance, &outcome.imbalance, sizeof imbalance, rank);
    outcome.imbalance += imbalance;
    const double seconds = shmem_double_g(&outcome.seconds, rank);
    if (seconds > outcome.seconds) outcome.seconds = seconds;
  }
  printf("{\"verified\": %s, \"updates_per_s\": %.0f}\n", outcome.imbalance == 0 ? "true" : "false",
         (double)(work.items * work.ranks) / outcome.seconds);
  return outcome.imbalance == 0;
}

int main(int argc, char** argv) {
  if (argc < 3) {
    fputs("usage: convey-main-job ITEMS_EACH uniform|hot [BUFFER_BYTES]\n", stderr);
    return 2;
  }
  shmem_init();
  const workload work = {
      .first_state = key_at((uint64_t)(now_s() * 1e9) * state_step + (uint64_t)shmem_my_pe()),
      .items = strtoull(argv[1], NULL, 10),
      .ranks = (uint64_t)shmem_n_pes(),
      .hot_fraction = strcmp(argv[2], "hot") == 0 ? (uint32_t)(0.3 * UINT32_MAX) : 0};
  const size_t buffer_bytes = argc > 3 ? strtoull(argv[3], NULL, 10) : 128 << 10;
  convey_t* const conveyor =
      convey_new_tensor(buffer_bytes, 1, work.ranks, 2, NULL, convey_opt_RECKLESS);
  if (conveyor == NULL || convey_begin(conveyor, sizeof(update), sizeof(uint64_t)) < 0) return 1;

  const double start_s = now_s();
  run_epoch(conveyor, work);
  outcome.seconds = now_s() - start_s;
  convey_reset(conveyor);
  convey_free(conveyor);

  outcome.imbalance = imbalance_of(work);
  shmem_barrier_all();
  const bool is_verified = shmem_my_pe() != 0 || report(work);
  shmem_finalize();
  return is_verified ? 0 : 1;
}
