// What the test programs in C share: checks, scenarios chosen by name, and items that can be told
// from every other.
#ifndef RELAY_TESTS_HARNESS_H
#define RELAY_TESTS_HARNESS_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define CHECK(condition) check((condition), #condition, __FILE__, __LINE__)
#define COUNT_OF(array) (sizeof(array) / sizeof(array)[0])
#define SCENARIO(name) \
  { #name, name }

enum { most_ranks = 16 };

// Ends the process with exit code 2 unless the condition holds.
void check(bool holds, const char* condition, const char* file, int line);

typedef struct {
  const char* name;
  void (*run)(void);
} scenario;

// Runs the one that the program's argument names.
void run_scenario(int argc, char** argv, const scenario scenarios[], size_t count);

// Fills an item with bytes that depend on who sends it to whom, and on its place among those.
void write_item(void* item, size_t bytes, int from, int to, int64_t place);
bool is_item(const void* item, size_t bytes, int from, int to, int64_t place);

// Sizes that cover the edges of a cell and of a buffer, up to largest_item_bytes.
enum { largest_item_bytes = 300000 };
size_t varied_size(int64_t place);

// Seconds on a clock that all processes of a host share.
double now_s(void);
void sleep_s(double seconds);

#endif
