/* The interface of bale's Conveyors, on Relay. Link with -lrelay-convey. docs/convey.md lists what
 * differs. The names and numbers are bale's, so that its programs recompile unchanged.
 *
 * A conveyor is dormant, then working after convey_begin(), in its endgame once convey_advance()
 * has been told `done`, complete when that returns convey_DONE, and dormant after convey_reset().
 * A call that is illegal in the present state does nothing and returns a negative error.
 *
 * If an epoch fails, say because a process was lost, Relay prints why and ends this process with
 * exit code 1. No return value would do: the usual loop takes zero for done and spins on the rest.
 * See convey_opt_SURVIVE for the alternative. */
#ifndef CONVEY_H
#define CONVEY_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#include "relay.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct conveyor convey_t;

enum convey_status {
  convey_DONE = 0, /* From convey_advance(). */
  convey_FAIL = 0, /* From a push that is refused, or a pull that finds nothing. */
  convey_OK = 1,
  convey_NEAR = 2 /* Never returned: here an epoch is not over until all has been pulled. */
};

#define CONVEY_MAX_ALIGN (UINT64_C(64))

extern const char convey_version[];

/* ---- Making a conveyor. All processes do so together; NULL means that it did not work. ---- */

enum convey_option {
  /* Both are off unless the caller passes them, as in bale, and neither gain was measured here.
   * QUIET hides mistakes, so pass it only if illegal calls are meant; no journal entry covers
   * it. Packing is on anyway, so pass COMPRESS only to overrule the variable
   * (journal/12-packing.md). */
  convey_opt_QUIET = 0x04,    /* Illegal calls print nothing. */
  convey_opt_COMPRESS = 0x40, /* Packs frames even under RELAY_PACKING=off. */

  /* These change nothing. Calls are always checked, and every conveyor is steady. */
  convey_opt_RECKLESS = 0x01,
  convey_opt_DYNAMIC = 0x02,
  convey_opt_SCATTER = 0x08,
  convey_opt_PROGRESS = 0x10,
  convey_opt_ALERT = 0x20,
  convey_opt_STANDARD = 0x100000,
  convey_opt_BLOCKING = 0x200000
};

/* Accepted and never called, since Relay's buffers are not in symmetric memory. */
typedef struct convey_alc8r {
  void* alc8r;
  void* (*grab)(void* alc8r, size_t bytes, const char* file, uint64_t line);
  void (*free)(void* alc8r, void* memory);
} convey_alc8r_t;

typedef struct mpp_alltoall convey_mpp_a2a_t;

/* max_bytes limits the memory of each process, as far as that is possible; SIZE_MAX leaves it to
 * Relay. n_local is ignored, because Relay knows which processes share a node. */
convey_t* convey_new(size_t max_bytes, size_t n_local, const convey_alc8r_t* alloc,
                     uint64_t options);

/* Also carries items of any size up to item_bound, through convey_epush() and convey_epull(). */
convey_t* convey_new_elastic(size_t item_bound, size_t max_bytes, size_t n_local,
                             const convey_alc8r_t* alloc, uint64_t options);

/* These check their arguments, and then Relay chooses the hops and the buffers as above. */
convey_t* convey_new_simple(size_t capacity, const convey_alc8r_t* alloc,
                            const convey_mpp_a2a_t* a2a, uint64_t options);
convey_t* convey_new_twohop(size_t capacity, size_t row_procs, const convey_alc8r_t* alloc,
                            uint64_t options);
convey_t* convey_new_tensor(size_t capacity, int order, size_t n_local, size_t n_buffers,
                            const convey_alc8r_t* alloc, uint64_t options);
convey_t* convey_new_etensor(size_t buffer_bytes, size_t monster_bytes, int order, size_t n_local,
                             size_t n_buffers, const convey_alc8r_t* alloc, uint64_t options);

/* When dormant or complete. NULL is fine. */
int convey_free(convey_t* conveyor);

/* ---- An epoch ---- */

/* Sets the size of the items, and waits until every process has called it. Pointers to pulled items
 * are aligned to CONVEY_MAX_ALIGN, whatever `align` asks for. */
int convey_begin(convey_t* conveyor, size_t item_bytes, size_t align);

/* Returns convey_OK until every item from every process has been pulled, and then convey_DONE.
 * `done` promises that this process has no more to push, and can't be taken back. */
int convey_advance(convey_t* conveyor, bool done);

/* When complete. Waits until every process has called it. */
int convey_reset(convey_t* conveyor);

/* These return convey_OK, or convey_FAIL for "not now". `from` may be NULL. */
RELAY_PER_ITEM int convey_push(convey_t* conveyor, const void* item, int64_t pe);
RELAY_PER_ITEM int convey_pull(convey_t* conveyor, void* item, int64_t* from);

/* Returns the item or NULL. It stays valid until the next pull that succeeds. */
RELAY_PER_ITEM void* convey_apull(convey_t* conveyor, int64_t* from);

/* Puts back the item just pulled, or returns convey_FAIL if there is no such item. */
int convey_unpull(convey_t* conveyor);

typedef struct {
  size_t bytes;
  void* data; /* As from convey_apull(). */
  int64_t from;
} convey_item_t;

/* For elastic conveyors. An item may be empty. */
RELAY_PER_ITEM int convey_epush(convey_t* conveyor, size_t bytes, const void* item, int64_t pe);
RELAY_PER_ITEM int convey_epull(convey_t* conveyor, convey_item_t* result);

/* ---- Queries ---- */

/* Zero while dormant. */
size_t convey_item_size(convey_t* conveyor);

enum convey_feature { convey_ELASTIC = 0x01, convey_STEADY = 0x02, convey_THRIFTY = 0x04 };

uint64_t convey_features(convey_t* conveyor);

enum convey_statistic {
  convey_BEGINS = 0,
  convey_PUSHES,
  convey_PULLS,
  convey_UNPULLS,
  convey_ADVANCES,
  convey_COMMS, /* Frames sent. */
  convey_SYNCS, /* The waits in convey_begin() and convey_reset(). */
  convey_BYTES, /* Written to sockets. */
  convey_CUMULATIVE
};

/* Since the last reset, or since the start if convey_CUMULATIVE is added. -1 if there is none. */
int64_t convey_statistic(convey_t* conveyor, int which);

const char* convey_error_string(convey_t* conveyor, int error);

/* ---- Codecs. No conveyor is convey_THRIFTY: Relay packs frames in its own way. ---- */

typedef struct convey_codec convey_codec_t;

extern const convey_codec_t convey_standard_codec;

/* Returns convey_FAIL when dormant, which means "not supported". */
int convey_set_codec(convey_t* conveyor, const convey_codec_t* codec, void* arg);

/* ---- Relay's additions ---- */

/* With this option, the begin, advance or reset that finds the epoch failed returns
 * convey_error_FAILED, so loop while convey_advance() > 0. Then free the conveyor: to call any of
 * the three again shows that the error was missed, and ends the process after all.
 * It lets the program recover; the gain was not measured. It is off because bale's usual loop
 * would spin on the error. Pass it if your loops look for one. See journal/53-convey.md. */
#define convey_opt_SURVIVE (UINT64_C(1) << 48)

enum { convey_error_FAILED = -6 };

/* The job of all conveyors, for ranks, failures and recovery. The first constructor or
 * the first call of this joins it, and exit() leaves it; don't free it. NULL if it did not form. */
relay_job* convey_job(void);

/* Define CONVEY_NO_INLINE to have every push and pull call the library.
 * That keeps the layout in relay/base/window.h out of the program, and gains no speed. It is off
 * because hot traffic ran at 230 to 233 million updates a second with calls, and 492 to 523
 * inline. Define it if that layout must not be compiled in. See journal/65-convey-inline.md. */
#if defined(__GNUC__) && !defined(CONVEY_NO_INLINE)
#include "relay/base/convey_inline.h"
#endif

#ifdef __cplusplus
}
#endif

#endif
