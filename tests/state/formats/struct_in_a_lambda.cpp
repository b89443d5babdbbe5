// Commit bba8e21, built with Clang 14, wrote lambda-2.tar.gz with this program, less two options.
#include "relay/relay.hpp"

#ifndef RELAY_FIELDS
#define RELAY_FIELDS(...)
#endif

namespace {

struct Marked {
  enum { plain } kind;
  RELAY_FIELDS(kind)
};

template <typename Value>
int keep_a_phase() {
  auto job = relay::Job::join();
  relay::Checkpoints checkpoints{
      {.directory = "saved", .resume = relay::Resume::at_least(1), .trusts_old_structs = true}};
  relay::Updates updates{job};
  const relay::Lists<Value> lists{updates, 1};
  relay::State state{checkpoints, updates};
  return state.run(1, [](std::uint64_t /*phase*/) {}) == relay::Status::failed ? 1 : 0;
}

int run(bool keeps_marks) {
  if (keeps_marks) return keep_a_phase<Marked>();
  return [] {
    struct Local {
      int count;
      RELAY_FIELDS(count)
    };
    return keep_a_phase<Local>();
  }();
}

}  // namespace

int main(int argc, char** /*argv*/) {
  return run(argc > 1);
}
