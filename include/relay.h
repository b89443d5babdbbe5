/* Relay for C, from C99 on. Link with -lrelay. docs/c-interface.md shows how the calls fit
 * together.
 *
 *   relay_begin(conveyor, sizeof(update), RELAY_WHEN_CLOSED);
 *   while ((status = relay_advance(conveyor, next == count)) == RELAY_WORKING) {
 *     while (next < count && relay_push(conveyor, owner(next), &updates[next]) > 0) ++next;
 *     while (relay_pull(conveyor, &update, NULL) > 0) apply(&update);
 *   }
 *   if (status != RELAY_DONE) puts(relay_error_message());
 *
 * Every call that can go wrong returns a negative relay_error when it does. One thread at a time
 * may use a job and its conveyors. */
#ifndef RELAY_H
#define RELAY_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* A call an item goes straight to the library, without the linker's stub in between. */
#if defined(__GNUC__) && !defined(__clang__) && defined(__x86_64__)
#define RELAY_PER_ITEM __attribute__((noplt))
#else
#define RELAY_PER_ITEM
#endif

#ifdef __cplusplus
extern "C" {
#endif

/* ---- Errors ---- */

enum relay_error {
  RELAY_OK = 0,
  RELAY_FAILED = -1,             /* The epoch failed. relay_job_failure() says why. */
  RELAY_ERROR_MISUSE = -2,       /* The caller broke a rule, or gave an option that can't be met. */
  RELAY_ERROR_STARTUP = -3,      /* The job never formed. */
  RELAY_ERROR_NOT_ADMITTED = -4, /* A spare or a replacement was not needed. */
  RELAY_ERROR_REFUSED = -5,      /* This process may not regroup: its side is a minority. */
  RELAY_ERROR_MEMORY = -6,       /* An allocation failed. */
  RELAY_ERROR_SYSTEM = -7        /* The system refused something else, such as descriptors. */
};

/* One line about the last error in this thread, valid until the next. Never NULL. */
const char* relay_error_message(void);

/* The library's version, such as "0.1.0". */
const char* relay_version(void);

/* ---- Options ----
 * A field that is zero, like a NULL in place of the whole struct, leaves the choice to the
 * environment and then to the default. docs/reference.md explains each. */

enum relay_switch { RELAY_OFF = -1, RELAY_ON = 1 };

typedef struct relay_job_options {
  double timeout_s;
  /* Off by default: see JobOptions in relay/base/options.hpp, and
   * journal/bugs/43-pause-limit-expels-healthy.md. */
  double pause_limit_s; /* Or RELAY_OFF. */
  const char* listen_address;
  const char* interface; /* Such as "ib0" or "10.1.0.0/16". */
  uint16_t first_port;
  uint16_t last_port;
  /* Off by default: see JobOptions too, and journal/1740-a-job-of-one-is-asked-for.md. */
  bool may_run_alone; /* Without a launcher, make a job of one. */
} relay_job_options;

typedef struct relay_regroup_options {
  /* Off by default: see RegroupOptions in relay/base/options.hpp. No journal entry. */
  double replacement_wait_s; /* Or RELAY_OFF. */
  /* Off by default: see RegroupOptions too, and journal/bugs/62-minority-evicts.md. */
  bool allow_minority;
} relay_regroup_options;

typedef struct relay_recovery_options {
  int max_regroups; /* Or RELAY_OFF, for none. */
  relay_regroup_options regrouping;
} relay_recovery_options;

enum relay_fabric { RELAY_FABRIC_TCP = 1, RELAY_FABRIC_UCX, RELAY_FABRIC_UCX_TCP };

typedef struct relay_conveyor_options {
  size_t memory_bytes;
  int hops;
  double max_nap_s; /* Or RELAY_OFF. */
  int packing;      /* RELAY_ON or RELAY_OFF. */
  /* UCX is off by default: see ConveyorOptions in relay/base/options.hpp, and journal/55-ucx.md. */
  int fabric; /* A relay_fabric. */
  size_t ring_bytes;
  size_t block_bytes;
  size_t frame_bytes;
  size_t socket_bytes;
  /* Elastic conveyors only: where arriving items are put together, beside memory_bytes. */
  size_t assembly_bytes;
} relay_conveyor_options;

/* ---- A job ---- */

typedef struct relay_job relay_job;

/* Waits until every process has joined. Without a launcher this is misuse, unless may_run_alone or
 * RELAY_LAUNCHER=none asks for a job of one. */
int relay_job_join(const relay_job_options* options, relay_job** job);

/* Processes that already know each other through some other runtime, such as MPI. */
typedef struct relay_group {
  int rank;
  int size;
  /* Copies rank 0's bytes over those of every other rank, and returns 0 if that worked. */
  int (*broadcast)(void* bytes, size_t count, void* context);
  void* context;
} relay_group;

/* Makes a job of that group, whatever launched it, and keeps its ranks. */
int relay_job_join_group(const relay_group* group, const relay_job_options* options,
                         relay_job** job);

/* Leaves the job in good order. To exit without this, or without freeing the job and all of its
 * conveyors, counts as a crash. To call it instead of regrouping is the only way to drop out
 * without being in a list. */
int relay_job_leave(relay_job* job);

/* For an exit handler, which can't know how the program ended. Leaves as freeing the job and its
 * conveyors does: in good order, but any that go on are told that this process was lost. */
int relay_job_leave_at_exit(relay_job* job);

/* NULL is ignored. Conveyors may outlive the handle that they were made from. */
void relay_job_free(relay_job* job);

int relay_job_rank(const relay_job* job);
int relay_job_size(const relay_job* job);
int relay_job_node_count(const relay_job* job);
int relay_job_node_of(const relay_job* job, int rank);
/* Valid until the job is regrouped or freed. NULL on an error. */
const char* relay_job_host_of(const relay_job* job, int rank);

/* ---- Failure and recovery ---- */

/* include/relay/base/outcome.hpp explains each. */
typedef enum relay_reason {
  RELAY_REASON_EXCLUDED,
  RELAY_REASON_MISUSE,
  RELAY_REASON_ABORTED,
  RELAY_REASON_OVERFLOW,
  RELAY_REASON_LOST,
  RELAY_REASON_REGROUPING,
  RELAY_REASON_BROKEN_LINK
} relay_reason;

typedef struct relay_failure {
  relay_reason reason;
  const int* lost; /* In ascending order, as ranks of the job that failed. */
  size_t lost_count;
  const char* message;
} relay_failure;

/* Returns 1 and fills *failure if the job has failed, and 0 if it has not. The pointers are valid
 * until the next call of this function for the job, or until it is freed; a regroup keeps them. */
int relay_job_failure(relay_job* job, relay_failure* failure);

/* Fails the job in every process, with this message. */
int relay_job_abort(relay_job* job, const char* message);
/* For a process that has been refused memory. Only this one is lost, if the others can go on. */
int relay_job_abort_for_memory(relay_job* job, const char* message);

/* Makes the handle stand for a new job of the survivors, with new ranks. Every survivor must call
 * it or leave. Conveyors stay with the old job, so make new ones. */
int relay_job_regroup(relay_job* job, const relay_regroup_options* options);

/* Makes its own conveyors and frees them. Returns RELAY_DONE, RELAY_FAILED or another error. */
typedef int (*relay_phase)(relay_job* job, void* context);

/* Runs the phase. If it fails in a way that a retry can cure, regroups and runs it again, a bounded
 * number of times. Returns what the phase last returned. After RELAY_FAILED, relay_error_message()
 * also says why there was no retry. */
int relay_job_run_with_recovery(relay_job* job, relay_phase phase, void* context,
                                const relay_recovery_options* options);

/* 0 for the job as launched, and one more after each regroup. */
int relay_job_generation(const relay_job* job);
/* The rank that a process was launched with, which no regroup changes. */
int relay_job_launch_rank(const relay_job* job, int rank);
/* Returns how many launch ranks this generation lacks, and stores the first `capacity` of them. In
 * generation 0 they are those that the job has started without, under RELAY_MIN_NODES. */
int relay_job_missing_ranks(const relay_job* job, int* ranks, size_t capacity);
/* Each returns 1 and stores the answer, or 0: for a newcomer, and for a rank that was lost. */
int relay_job_previous_rank(const relay_job* job, int rank, int* previous);
int relay_job_rank_of_previous(const relay_job* job, int previous, int* rank);

/* ---- A conveyor ---- */

typedef struct relay_conveyor relay_conveyor;

/* Every process makes its conveyors in the same order, with the same arguments. This one carries
 * items of one size in each epoch, from 1 to max_item_bytes. */
int relay_conveyor_new(const relay_job* job, size_t max_item_bytes,
                       const relay_conveyor_options* options, relay_conveyor** conveyor);

/* Also carries items of any size from 0 to max_item_bytes, mixed. It is slower. */
int relay_conveyor_new_elastic(const relay_job* job, size_t max_item_bytes,
                               const relay_conveyor_options* options, relay_conveyor** conveyor);

/* NULL is ignored. In the middle of an epoch, this fails the job. */
void relay_conveyor_free(relay_conveyor* conveyor);

typedef enum relay_ending {
  /* The epoch ends once all have closed and everything has been delivered. */
  RELAY_WHEN_CLOSED,
  /* A delivery may cause more pushes. To close then means "no more unless I pull something".
   * See Ending in relay/base/outcome.hpp, and journal/04-endgame.md. */
  RELAY_WHEN_QUIET
} relay_ending;

/* Starts an epoch, and waits for nobody. item_bytes is the size for all calls but the two that end
 * in _sized. An elastic conveyor that uses only those two may give 0. */
int relay_begin(relay_conveyor* conveyor, size_t item_bytes, relay_ending ending);

enum relay_progress {
  RELAY_DONE = 0,   /* Every item of this epoch, from every process, has been delivered. */
  RELAY_WORKING = 1 /* Keep pushing, pulling and advancing. */
};

/* Moves items along. Pass true once this process has nothing more to push, and keep pulling until
 * the end. Returns a relay_progress, RELAY_FAILED or another error: compare it with RELAY_WORKING.
 */
int relay_advance(relay_conveyor* conveyor, bool no_more_pushes);

/* Returns 1 if the item was taken, and 0 if busy: pull and advance, then try again. */
RELAY_PER_ITEM int relay_push(relay_conveyor* conveyor, int target, const void* item);

/* Returns 1 and copies the next item, and its sender unless `from` is NULL, or 0 if there is none
 * for now. An elastic conveyor keeps an item of another size, and reports misuse. */
RELAY_PER_ITEM int relay_pull(relay_conveyor* conveyor, void* item, int* from);

/* Puts back the item pulled last. Only directly after a pull that returned it, and not after
 * relay_pull_many(). */
int relay_unpull(relay_conveyor* conveyor);

/* Each pushes items that lie end to end until one is refused, and returns how many were taken.
 * A target that is out of range ends the batch too; it is an error only as the first. */
ptrdiff_t relay_push_many(relay_conveyor* conveyor, const int* targets, const void* items,
                          size_t count);
ptrdiff_t relay_push_many_to(relay_conveyor* conveyor, int target, const void* items, size_t count);

/* Pulls up to `capacity` items, with their senders unless that is NULL, and returns how many. */
ptrdiff_t relay_pull_many(relay_conveyor* conveyor, void* items, int* senders, size_t capacity);

/* Items where they arrived: unaligned, and valid until the next pull or advance. */
typedef struct relay_batch {
  const void* first;
  size_t stride_bytes; /* From one item to the next. */
} relay_batch;

/* Pulls up to max_items that lie together, lends them without a copy, and returns how many. Unless
 * `senders` is NULL, it must have room for max_items. Not for elastic conveyors. */
ptrdiff_t relay_pull_batch(relay_conveyor* conveyor, relay_batch* batch, int* senders,
                           size_t max_items);

typedef struct relay_item {
  const void* data; /* Unaligned, and valid until the next pull. */
  size_t bytes;
  int from;
} relay_item;

/* As relay_push() and relay_pull(), for items of any size. Elastic conveyors only. */
RELAY_PER_ITEM int relay_push_sized(relay_conveyor* conveyor, int target, const void* item,
                                    size_t bytes);
RELAY_PER_ITEM int relay_pull_sized(relay_conveyor* conveyor, relay_item* item);

/* Over all epochs. include/relay/base/statistics.hpp explains each. On an elastic conveyor,
 * `forwarded` counts pieces of 32 bytes. */
typedef struct relay_statistics {
  uint64_t epochs_done;
  uint64_t pushed;
  uint64_t refused;
  uint64_t pulled;
  uint64_t forwarded;
  uint64_t frames_sent;
  uint64_t wire_bytes;
  uint64_t naps;
  int hops;
  int neighbours;
  size_t memory_bound_bytes;
} relay_statistics;

int relay_conveyor_statistics(const relay_conveyor* conveyor, relay_statistics* statistics);

/* Not for users. It lets convey.h push and pull inline, and does nothing for an elastic conveyor.
 */
struct relay_windows;
void relay_conveyor_lend_windows(relay_conveyor* conveyor, struct relay_windows* windows);

/* Not for users. As relay_pull_sized(), but it copies the item to a buffer that can hold any. */
RELAY_PER_ITEM int relay_pull_sized_into(relay_conveyor* conveyor, relay_item* item, void* buffer);

/* Not for users. To convey.h memory_bytes is a wish, which it doubles after RELAY_ERROR_MISUSE.
   Small packets, which show only once all have connected, may then take more. */
int relay_conveyor_new_by_wish(const relay_job* job, size_t max_item_bytes, bool is_elastic,
                               const relay_conveyor_options* options, relay_conveyor** conveyor);

/* ---- Collectives ----
 * Every process makes the same calls in the same order, with the same sizes. Each is an epoch, and
 * returns RELAY_DONE, RELAY_FAILED or another error. Only RELAY_DONE changes the caller's memory.
 */

typedef struct relay_collectives relay_collectives;
typedef enum relay_type { RELAY_INT64, RELAY_UINT64, RELAY_DOUBLE } relay_type;
typedef enum relay_operation { RELAY_ADD = 4, RELAY_MIN, RELAY_MAX } relay_operation;

/* This makes a conveyor, so make it once, and in the same order among the others everywhere. */
int relay_collectives_new(const relay_job* job, const relay_conveyor_options* options,
                          relay_collectives** all);
/* NULL is ignored. */
void relay_collectives_free(relay_collectives* all);

int relay_barrier(relay_collectives* all);
/* Copies the root's data over that of every other rank. */
int relay_broadcast(relay_collectives* all, void* data, size_t bytes, int root);
/* by_rank must have room for `bytes` from every rank. */
int relay_all_gather(relay_collectives* all, const void* data, size_t bytes, void* by_rank);
/* Replaces each value by its sum, minimum or maximum over all ranks. */
int relay_all_reduce(relay_collectives* all, void* values, size_t count, relay_type type,
                     relay_operation operation);
/* Replaces each value by its sum over the lower ranks. */
int relay_prefix_sum(relay_collectives* all, void* values, size_t count, relay_type type);

#ifdef __cplusplus
}
#endif

#endif
