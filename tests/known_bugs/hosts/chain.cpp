// Without end, rank 0 feeds rank 1, whose handler passes each item on under a cap.
#include <iostream>
#include <relay/relay.hpp>

int main() try {
  const auto job = relay::Job::join();
  relay::Updates updates{job};
  relay::Mailbox<long> post{updates,
                            [&](long item, relay::Rank /*from*/) {
                              if (job.rank() == 1) post.send(2, item);
                            },
                            {.overflow_bytes = 1 << 16}};
  for (long item = 1; job.rank() == 0 && !updates.failure(); ++item) {
    post.send(1, item);
    if (item % 100'000 == 0) std::cout << "done" << std::endl;
  }
  if (updates.finish() == relay::Status::failed) {
    std::cout << "failed " << to_string(updates.failure().value().reason) << std::endl;
  }
} catch (const std::exception& error) {
  std::cout << error.what() << '\n';
  return 2;
}
