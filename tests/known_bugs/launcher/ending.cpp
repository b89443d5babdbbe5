// For the cases in this folder. Runs one epoch. Its argument says how it strays from that.
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <relay/relay.hpp>
#include <string>

int main(int argc, char** argv) {
  const std::string how = argc > 1 ? argv[1] : "";
  auto job = relay::Job::join();
  relay::Conveyor<int> conveyor{job};
  conveyor.begin();
  if (how == "abort") return ::sleep(1), job.abort("bad input"), 1;
  while (how == "hang") ::pause();
  while (conveyor.advance(true) == relay::Status::working) continue;
  if (conveyor.failure()) return 3;
  if (how.starts_with("linger")) std::fclose(std::fopen("joined", "w")), ::sleep(3);
  while (how == "linger-for-ever") ::pause();
}
