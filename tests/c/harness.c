#include "harness.h"

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "relay.h"

void check(bool holds, const char* condition, const char* file, int line) {
  if (holds) return;
  fprintf(stderr, "%s:%d: this does not hold: %s (the last error was: %s)\n", file, line, condition,
          relay_error_message());
  _Exit(2);
}

void run_scenario(int argc, char** argv, const scenario scenarios[], size_t count) {
  CHECK(argc == 2);
  size_t index = 0;
  while (index < count && strcmp(scenarios[index].name, argv[1]) != 0) ++index;
  CHECK(index < count);
  scenarios[index].run();
}

static unsigned char byte_of(size_t offset, int from, int to, int64_t place) {
  const uint64_t identity = (((uint64_t)place * most_ranks + from) * most_ranks + to) << 20;
  const uint64_t mixed = (identity + offset + 1) * UINT64_C(0x9e3779b97f4a7c15);
  return (unsigned char)(mixed >> 56);
}

void write_item(void* item, size_t bytes, int from, int to, int64_t place) {
  unsigned char* const data = item;
  for (size_t offset = 0; offset < bytes; ++offset) data[offset] = byte_of(offset, from, to, place);
}

bool is_item(const void* item, size_t bytes, int from, int to, int64_t place) {
  const unsigned char* const data = item;
  for (size_t offset = 0; offset < bytes; ++offset) {
    if (data[offset] != byte_of(offset, from, to, place)) return false;
  }
  return true;
}

size_t varied_size(int64_t place) {
  static const size_t sizes[] = {0, 1, 26, 27, 58, 59, 8, 0, 5000, 70000, 3, largest_item_bytes, 8};
  return sizes[(size_t)place % COUNT_OF(sizes)];
}

double now_s(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

void sleep_s(double seconds) {
  const double until = now_s() + seconds;
  const struct timespec step = {0, 1000000};
  while (now_s() < until) nanosleep(&step, NULL);
}
