#!/bin/bash
# docs/observing.md: the others send their figures to the writer. Rank 0 is paused while ranks 2 and 3 leave, so they hand
# theirs to rank 1. Then rank 0 wakes and writes the file, without them.
work=$(mktemp -d) && cd "$work" && trap 'rm -rf "$work"' EXIT
cat > case.cpp <<'END'
#include <unistd.h>

#include <fstream>
#include <relay/relay.hpp>
#include <string>

int main() {
  auto job = relay::Job::join();
  const std::string rank = std::to_string(job.rank());
  {
    relay::Conveyor<int> conveyor{job};
    conveyor.begin();
    while (conveyor.advance(true) == relay::Status::working) continue;
  }
  std::ofstream{"pid" + rank} << ::getpid();
  while (::access(("leave" + rank).c_str(), F_OK) != 0) ::usleep(10000);
  job.leave();
  std::ofstream{"left" + rank} << "left";
}
END
c++ -std=c++20 case.cpp -o case $(pkg-config --cflags --libs relay) || { echo "could not build"; exit 2; }

await() {
  for file; do
    until [ -s $file ]; do
      ((SECONDS < 80)) || { echo "could not run: there is no $file"; kill $launcher; exit 2; }
      sleep 0.1
    done
  done
}

relay run -n 4 --no-pin --stats stats.json ./case &
launcher=$!
await pid{0..3}
kill -STOP $(< pid0); touch leave2 leave3
await left2 left3
touch leave0 leave1; kill -CONT $(< pid0)
wait $launcher || { echo "could not run: the job failed"; exit 2; }
missing=$(python3 -c 'import json
print(*(row["rank"] for row in json.load(open("stats.json"))["processes"] if row["rank"] > 0 and not row["reported"]))') ||
  { echo "BUG: there is no file"; exit 1; }
[ -z "$missing" ] && { echo "ok: the file has all that were not paused"; exit 0; }
echo "BUG: the file lacks ranks $missing, which were never paused and left in good order"; exit 1
