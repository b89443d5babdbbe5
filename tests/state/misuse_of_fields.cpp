// Compiles only with CASE=0. fields_test.py tries each, and looks at the compiler's message.
#include "relay/relay.hpp"

#ifndef CASE
#define CASE 0
#endif

struct Listed {
  int first;
  int second;
  RELAY_FIELDS(first, second)
};

struct Unlisted {
  int first;
  int second;
};

#if CASE == 0
using Value = Listed;
#elif CASE == 1
using Value = Unlisted;
#elif CASE == 2
struct Value {
  std::array<Unlisted, 2> inner;
  RELAY_FIELDS(inner)
};
#elif CASE == 3
struct Value : Listed {
  int third;
};
#elif CASE == 4
struct Value {
  int* pointer;
  RELAY_FIELDS(pointer)
};
#elif CASE == 5
struct Value {
  int first;
  int second;
  RELAY_FIELDS(first)
};
#elif CASE == 6
struct Value {
  int first;
  int second;
  RELAY_FIELDS(first, first)
};
#elif CASE == 7
struct Value : Listed {
  int third;
  RELAY_FIELDS(third)
};
#else
using Value = Listed;
#endif

relay::Status run(relay::Checkpoints& checkpoints, relay::Updates& updates) {
  relay::KeyedLists<Unlisted, Unlisted> lists{updates};
  Value value{};
#if CASE == 10
  Value like{};
  relay::State state{checkpoints, updates, value, like};
#elif CASE == 11
  Value like{};
  relay::State state{checkpoints, updates, value, relay::named("like", like)};
#elif CASE == 12
  relay::State state{checkpoints, updates, Value{value}};
#else
  int reads = 0;
  int errors = 0;
  relay::State state{checkpoints, updates, value, relay::named("reads", reads),
                     relay::named("errors", errors)};
#endif
  return state.run_resumable(lists, relay::Phase{0}, 1,
                             [](std::uint64_t, auto update) { update({}, {}); });
}
