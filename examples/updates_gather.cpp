// Reads entries of a table that is spread over the job, and gets them in the order asked.
//
//   relay run -n 8 --emulate-nodes 2 updates-gather
#include <cstdint>
#include <iostream>
#include <relay/relay.hpp>
#include <vector>

int main() {
  auto job = relay::Job::join();
  relay::Updates updates{job};
  relay::Array<std::uint64_t> squares{updates, /*size=*/1000};
  relay::Gather gather{updates, squares};
  squares.local().fill([](std::uint64_t index) { return index * index; });

  for (const std::uint64_t index : {999, 3, 512, 3, 0}) gather.ask(index);
  if (updates.finish() == relay::Status::failed) {
    std::cerr << updates.failure()->message << '\n';
    return 1;
  }
  const bool is_right =
      gather.take_answers() == std::vector<std::uint64_t>{998001, 9, 262144, 9, 0};
  std::cout << "rank " << job.rank() << (is_right ? " got its squares\n" : " got WRONG answers\n");
  return is_right ? 0 : 1;
}
