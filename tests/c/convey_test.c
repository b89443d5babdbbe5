// Scenarios for convey.h in a healthy job. Every process runs the one that its argument names.
#include "convey.h"

#include <string.h>

#include "harness.h"

// bale's numbers.
enum { wrong_state = -1, null_conveyor = -3, bad_pe = -4 };
enum { not_elastic = -8, wrong_size = -9, too_large = -10, zero_size = -11 };

static int rank;
static int size;

static convey_t* make_quiet(void) {
  return convey_new(SIZE_MAX, 0, NULL, convey_opt_QUIET);
}

static bool is_aligned(const void* pointer) {
  return (uintptr_t)pointer % CONVEY_MAX_ALIGN == 0;
}

static void finish_without_items(convey_t* conveyor) {
  while (convey_advance(conveyor, true)) continue;
}

// One epoch in which all send to all. Every seventh pull is undone.
static void exchange(convey_t* conveyor, size_t bytes, int each) {
  static char item[largest_item_bytes];
  int pulled_from[most_ranks] = {0};
  int next = 0;
  int pulls = 0;
  CHECK(convey_begin(conveyor, bytes, 0) == convey_OK && convey_item_size(conveyor) == bytes);
  while (convey_advance(conveyor, next == each * size)) {
    for (; next < each * size; ++next) {
      write_item(item, bytes, rank, next % size, next / size);
      if (!convey_push(conveyor, item, next % size)) break;
    }
    int64_t from;
    for (const void* pulled; (pulled = convey_apull(conveyor, &from)) != NULL;) {
      CHECK(is_aligned(pulled) && is_item(pulled, bytes, (int)from, rank, pulled_from[from]));
      if (++pulls % 7 == 0) {
        CHECK(convey_unpull(conveyor) == convey_OK);
        break;
      }
      ++pulled_from[from];
    }
  }
  for (int from = 0; from < size; ++from) CHECK(pulled_from[from] == each);
  CHECK(convey_statistic(conveyor, convey_PUSHES) == next);
  CHECK(convey_statistic(conveyor, convey_PULLS) == pulls);
  CHECK(convey_statistic(conveyor, convey_UNPULLS) == pulls / 7);
  CHECK(convey_reset(conveyor) == convey_OK && convey_statistic(conveyor, convey_PUSHES) == 0);
}

static void each_begin_chooses_an_item_size(void) {
  convey_t* const conveyor = make_quiet();
  exchange(conveyor, 8, 5000);
  exchange(conveyor, 3, 5000);
  exchange(conveyor, 20000, 20);
  exchange(conveyor, 64, 1000);
  CHECK(convey_statistic(conveyor, convey_PUSHES + convey_CUMULATIVE) == 11020 * size);
  CHECK(convey_statistic(conveyor, convey_BEGINS + convey_CUMULATIVE) == 4);
  CHECK(convey_statistic(conveyor, 2 * convey_CUMULATIVE) == -1);
  CHECK(convey_free(conveyor) == convey_OK);
}

// Between nodes, these travel narrow. One key in a hundred is the word that begins an escape.
static void make_count(uint64_t item[2], int64_t from, int number) {
  item[0] = number % 100 == 3 ? relay_escape_word : (uint64_t)(from << 32 | number);
  item[1] = number % 100 == 50 ? (uint64_t)number : 1;
}

static void counts_that_are_mostly_one_arrive_unaltered(void) {
  enum { each = 30000 };
  convey_t* const conveyor = make_quiet();
  int pulled_from[most_ranks] = {0};
  int next = 0;
  int pulls = 0;
  uint64_t item[2], expected[2];
  CHECK(convey_begin(conveyor, sizeof item, 0) == convey_OK);
  while (convey_advance(conveyor, next == each * size)) {
    for (; next < each * size; ++next) {
      make_count(item, rank, next / size);
      const int pe = next % size;
      if (!(next % 5 == 0 ? (convey_push)(conveyor, item, pe) : convey_push(conveyor, item, pe)))
        break;
    }
    for (int64_t from; convey_pull(conveyor, item, &from); ++pulled_from[from]) {
      make_count(expected, from, pulled_from[from]);
      CHECK(memcmp(item, expected, sizeof item) == 0);
      if (++pulls % 701 != 0) continue;
      CHECK(convey_unpull(conveyor) == convey_OK);
      break;
    }
  }
  for (int from = 0; from < size; ++from) CHECK(pulled_from[from] == each);
  CHECK(convey_free(conveyor) == convey_OK);
}

// A name in brackets is the library's function. The sizes change between the two kinds of path.
static void inline_calls_and_the_librarys_can_be_mixed(void) {
  enum { each = 4000, guard = 0x5a };
  const size_t sizes[] = {8, 12, 16, 72, 24, 512, 64};
  char item[513];
  convey_t* const conveyor = make_quiet();
  for (size_t epoch = 0; epoch < COUNT_OF(sizes); ++epoch) {
    const size_t bytes = sizes[epoch];
    int pulled_from[most_ranks] = {0};
    int next = 0;
    item[bytes] = guard;
    CHECK(convey_begin(conveyor, bytes, 0) == convey_OK);
    while (convey_advance(conveyor, next == each * size)) {
      for (; next < each * size; ++next) {
        const int pe = next % size;
        write_item(item, bytes, rank, pe, next / size);
        CHECK(convey_push(conveyor, item, pe + (INT64_C(1) << 32)) == bad_pe);
        CHECK(convey_push(conveyor, NULL, pe) < 0);
        if (!(next % 5 ? convey_push(conveyor, item, pe) : (convey_push)(conveyor, item, pe)))
          break;
      }
      int64_t from;
      for (int pulls = 1;
           pulls % 5 ? convey_pull(conveyor, item, &from) : (convey_pull)(conveyor, item, &from);
           ++pulls) {
        CHECK(is_item(item, bytes, (int)from, rank, pulled_from[from]++) && item[bytes] == guard);
      }
    }
    for (int from = 0; from < size; ++from) CHECK(pulled_from[from] == each);
    CHECK(convey_push(conveyor, item, 0) == wrong_state);
    CHECK(convey_reset(conveyor) == convey_OK && convey_pull(conveyor, item, NULL) == wrong_state);
  }
  CHECK(convey_free(conveyor) == convey_OK);
}

static void every_constructor_makes_a_conveyor_that_works(void) {
  convey_t* const conveyors[] = {convey_new_elastic(100, 1, 0, NULL, 0),
                                 convey_new_etensor(1000, 0, 2, 1, 2, NULL, convey_opt_DYNAMIC),
                                 convey_new(1, 0, NULL, convey_opt_COMPRESS | convey_opt_RECKLESS),
                                 convey_new_simple(1000, NULL, NULL, convey_opt_SCATTER),
                                 convey_new_twohop(1000, 1, NULL, convey_opt_ALERT),
                                 convey_new_tensor(1000, 3, 1, 4, NULL, convey_opt_PROGRESS)};
  for (size_t index = 0; index < COUNT_OF(conveyors); ++index) {
    CHECK(convey_features(conveyors[index]) == (convey_STEADY | (index < 2 ? convey_ELASTIC : 0)));
    CHECK(convey_set_codec(conveyors[index], &convey_standard_codec, NULL) == convey_FAIL);
    exchange(conveyors[index], 40, 500);
    CHECK(convey_free(conveyors[index]) == convey_OK);
  }
  CHECK(convey_new_simple(0, NULL, NULL, convey_opt_QUIET) == NULL);
  CHECK(convey_new_tensor(1000, 4, 1, 1, NULL, convey_opt_QUIET) == NULL);
  CHECK(convey_new_etensor(1000, 0, 1, 1, 3, NULL, convey_opt_QUIET) == NULL);
}

static void elastic_items_arrive_whole_and_aligned(void) {
  static char item[largest_item_bytes];
  const int each = 38;
  int pulled_from[most_ranks] = {0};
  int next = 0;
  convey_t* const conveyor = convey_new_elastic(sizeof item, 1 << 20, 0, NULL, convey_opt_QUIET);
  CHECK(convey_begin(conveyor, 7, 0) == convey_OK);
  CHECK(convey_epush(conveyor, sizeof item + 1, item, 0) == too_large);
  while (convey_advance(conveyor, next == each * size)) {
    for (; next < each * size; ++next) {
      write_item(item, varied_size(next / size), rank, next % size, next / size);
      if (!convey_epush(conveyor, varied_size(next / size), item, next % size)) break;
    }
    // No item has the size of a plain pull, which must leave each where it is.
    for (int result; (result = convey_pull(conveyor, item, NULL)) != convey_FAIL;) {
      convey_item_t pulled;
      CHECK(result == wrong_size && convey_epull(conveyor, &pulled) == convey_OK);
      const int place = pulled_from[pulled.from]++;
      CHECK(pulled.bytes == varied_size(place) && is_aligned(pulled.data));
      CHECK(is_item(pulled.data, pulled.bytes, (int)pulled.from, rank, place));
    }
  }
  for (int from = 0; from < size; ++from) CHECK(pulled_from[from] == each);
  CHECK(convey_free(conveyor) == convey_OK);
}

static void check_dormant(convey_t* conveyor) {
  int item = 0;
  CHECK(convey_push(conveyor, &item, 0) == wrong_state);
  CHECK(convey_pull(conveyor, &item, NULL) == wrong_state && convey_apull(conveyor, NULL) == NULL);
  CHECK(convey_unpull(conveyor) == wrong_state && convey_advance(conveyor, true) == wrong_state);
  CHECK(convey_item_size(conveyor) == 0 && convey_reset(conveyor) == convey_OK);
  CHECK(convey_begin(conveyor, 0, 0) == zero_size);
}

static void check_in_use(convey_t* conveyor) {
  convey_item_t item;
  CHECK(convey_begin(conveyor, 4, 0) == wrong_state && convey_reset(conveyor) == wrong_state);
  CHECK(convey_free(conveyor) == wrong_state && convey_unpull(conveyor) == convey_FAIL);
  CHECK(convey_epush(conveyor, 1, &item, 0) == not_elastic);
  CHECK(convey_epull(conveyor, &item) == not_elastic);
}

static void each_state_allows_what_bale_allows(void) {
  convey_t* const conveyor = make_quiet();
  int item = 42;
  int64_t from = -1;
  check_dormant(conveyor);
  CHECK(convey_begin(conveyor, sizeof item, sizeof item) == convey_OK);
  check_in_use(conveyor);
  CHECK(convey_push(conveyor, &item, size) == bad_pe);
  CHECK(convey_push(conveyor, &item, INT64_C(1) << 32) == bad_pe);
  CHECK(convey_push(conveyor, &item, rank) == convey_OK);

  CHECK(convey_advance(conveyor, true) == convey_OK);
  check_in_use(conveyor);
  CHECK(convey_push(conveyor, &item, rank) == wrong_state);
  const int* pulled = NULL;
  while (convey_advance(conveyor, false)) {
    if (pulled == NULL) pulled = convey_apull(conveyor, NULL);
  }

  CHECK(convey_pull(conveyor, &item, &from) == convey_FAIL && from == -1);
  CHECK(convey_apull(conveyor, &from) == NULL && pulled != NULL && *pulled == 42);
  CHECK(convey_unpull(conveyor) == convey_FAIL && convey_advance(conveyor, true) == convey_DONE);
  CHECK(convey_push(conveyor, &item, rank) == wrong_state);
  CHECK(convey_begin(conveyor, 4, 0) == wrong_state && convey_reset(conveyor) == convey_OK);
  check_dormant(conveyor);
  CHECK(convey_free(conveyor) == convey_OK && convey_free(NULL) == convey_OK);
  CHECK(convey_advance(NULL, true) == null_conveyor);
  CHECK(strstr(convey_error_string(NULL, not_elastic), "elastic") != NULL);
}

// Nobody closes until the token has been round the ring.
static void a_lone_item_arrives_without_a_close(void) {
  convey_t* const conveyor = make_quiet();
  int token = 0;
  CHECK(convey_begin(conveyor, sizeof token, 0) == convey_OK);
  if (rank == 0) CHECK(convey_push(conveyor, &token, 1 % size) == convey_OK);
  while (!convey_pull(conveyor, &token, NULL)) CHECK(convey_advance(conveyor, false) == convey_OK);
  if (rank != 0) CHECK(convey_push(conveyor, &token, (rank + 1) % size) == convey_OK);
  finish_without_items(conveyor);
  CHECK(convey_free(conveyor) == convey_OK);
}

// Rank 0 comes late to the call, and then tells the others when it came.
static void check_that_all_wait_in(int (*call)(convey_t*), convey_t* conveyor, convey_t* news) {
  if (rank == 0) sleep_s(0.2);
  double entered_s = now_s();
  CHECK(call(conveyor) == convey_OK);
  const double left_s = now_s();

  CHECK(convey_begin(news, sizeof entered_s, 0) == convey_OK);
  for (int pe = 0; rank == 0 && pe < size; ++pe) CHECK(convey_push(news, &entered_s, pe));
  while (convey_advance(news, true)) convey_pull(news, &entered_s, NULL);
  CHECK(convey_reset(news) == convey_OK && entered_s <= left_s);
}

static int begin_with_bytes(convey_t* conveyor) {
  return convey_begin(conveyor, 1, 0);
}

static void begin_and_reset_wait_for_everyone(void) {
  convey_t* const conveyor = make_quiet();
  convey_t* const news = make_quiet();
  for (int epoch = 0; epoch < 2; ++epoch) {
    check_that_all_wait_in(begin_with_bytes, conveyor, news);
    finish_without_items(conveyor);
    check_that_all_wait_in(convey_reset, conveyor, news);
  }
  CHECK(convey_free(conveyor) == convey_OK && convey_free(news) == convey_OK);
}

static void regroup_after_misuse(convey_t* conveyor) {
  relay_failure failure;
  CHECK(relay_job_failure(convey_job(), &failure) > 0 && failure.reason == RELAY_REASON_MISUSE);
  CHECK(convey_free(conveyor) == convey_OK);
  CHECK(relay_job_regroup(convey_job(), NULL) == RELAY_OK);
}

static void an_item_beyond_a_small_bound_is_misuse(void) {
  static const char item[200];
  const size_t bounds[][2] = {{8, 9}, {100, 200}};
  for (size_t round = 0; round < COUNT_OF(bounds); ++round) {
    const size_t bound = bounds[round][rank != 0];
    convey_t* const conveyor = convey_new_elastic(bound, SIZE_MAX, 0, NULL, convey_opt_SURVIVE);
    bool has_pushed = false;
    int status = convey_begin(conveyor, 8, 0);
    while (status > 0 && (status = convey_advance(conveyor, has_pushed)) > 0) {
      if (!has_pushed) has_pushed = convey_epush(conveyor, bound, item, 0) > 0;
      convey_item_t arrival;
      while (convey_epull(conveyor, &arrival) > 0) CHECK(arrival.bytes <= bound);
    }
    CHECK(status == convey_error_FAILED);
    regroup_after_misuse(conveyor);
  }
}

static void items_that_outgrow_only_one_conveyor_are_misuse(void) {
  convey_t* const conveyor = convey_new(SIZE_MAX, 0, NULL, convey_opt_SURVIVE);
  exchange(conveyor, 8, 1);
  CHECK(convey_begin(conveyor, rank == 0 ? 512 : 8, 0) == convey_error_FAILED);
  regroup_after_misuse(conveyor);
}

static void a_small_bound_grows_to_fit(void) {
  convey_t* const conveyor = convey_new(65536, 0, NULL, 0);
  exchange(conveyor, 8192, 20);
  CHECK(convey_free(conveyor) == convey_OK);
}

static void the_default_bound_grows_for_large_items(void) {
  convey_t* const conveyor = convey_new_tensor(1, 1, 1, 1, NULL, 0);
  CHECK(convey_begin(conveyor, 1 << 20, 0) == convey_OK);
  finish_without_items(conveyor);
  CHECK(convey_free(conveyor) == convey_OK);
}

int main(int argc, char** argv) {
  const scenario scenarios[] = {
      SCENARIO(each_begin_chooses_an_item_size),
      SCENARIO(counts_that_are_mostly_one_arrive_unaltered),
      SCENARIO(inline_calls_and_the_librarys_can_be_mixed),
      SCENARIO(every_constructor_makes_a_conveyor_that_works),
      SCENARIO(elastic_items_arrive_whole_and_aligned),
      SCENARIO(each_state_allows_what_bale_allows),
      SCENARIO(a_lone_item_arrives_without_a_close),
      SCENARIO(begin_and_reset_wait_for_everyone),
      SCENARIO(a_small_bound_grows_to_fit),
      SCENARIO(the_default_bound_grows_for_large_items),
      SCENARIO(an_item_beyond_a_small_bound_is_misuse),
      SCENARIO(items_that_outgrow_only_one_conveyor_are_misuse),
  };
  rank = relay_job_rank(convey_job());
  size = relay_job_size(convey_job());
  run_scenario(argc, argv, scenarios, COUNT_OF(scenarios));
  return 0;
}
