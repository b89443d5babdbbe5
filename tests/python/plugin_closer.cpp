// Opens ./libweight.so, reads it and closes it: `early`, before the join, or `late`, in a phase.
// Rank 0 prints the sum of the weights once that phase is committed.
#include <dlfcn.h>

#include <iostream>
#include <relay/relay.hpp>
#include <string_view>

namespace {

int read_weight() {
  void* const plugin = ::dlopen("./libweight.so", RTLD_NOW);
  const int weight = *static_cast<const int*>(::dlsym(plugin, "weight"));
  ::dlclose(plugin);
  // It must really have gone.
  return ::dlopen("./libweight.so", RTLD_NOW | RTLD_NOLOAD) == nullptr ? weight : 0;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const bool is_early = std::string_view{argv[1]} == "early";
  int weight = is_early ? read_weight() : 0;
  try {
    const relay::Job job = relay::Job::join();
    relay::Collectives all{job};
    relay::Checkpoints checkpoints;
    relay::Updates updates{job};
    relay::State state{checkpoints, updates};
    if (state.restore() == relay::Status::failed) return 1;
    if (!is_early) weight = read_weight();
    if (state.commit() == relay::Status::failed) throw relay::Error{job.failure()->message};
    const int sum = all.all_reduce(weight).value_or(0);
    if (job.rank() == 0) std::cout << sum << '\n';
    return 0;
  } catch (const relay::Error& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
