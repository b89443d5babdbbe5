// A process for the launcher's tests that runs one epoch, prints "done", and ends. Its argument
// says how it strays from that, and a second one names the only rank that does. After a failure it
// exits with 3, or with REGROUP set regroups and ends well. With BEFORE_JOINING set to "crash",
// it does that instead, and with "two-jobs" it first joins another job and leaves it.
// With AFTER_TRAFFIC set, it moves some items, prints its rank
// and counts, and gives up the epoch in that way.
#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <relay/relay.hpp>
#include <string>

int main(int argc, char** argv) {
  if (argc > 1 && argv[1] == std::string{"crash-at-exit"}) std::atexit([] { std::raise(SIGKILL); });
  if (const char* const ending = std::getenv("BEFORE_JOINING"); ending && *ending) {
    if (ending == std::string{"crash"}) std::raise(SIGKILL);
    if (ending == std::string{"two-jobs"}) relay::Job::join().leave();
  }
  relay::JobOptions options;
  if (argc > 1 && argv[1] == std::string{"endless-timeouts"})
    options.timeout = options.pause_limit = std::chrono::milliseconds::max();
  options.may_run_alone = argc > 1 && argv[1] == std::string{"may-run-alone"};
  auto job = relay::Job::join(options);
  const auto is_told = [&](const std::string& word) {
    return argc > 1 && argv[1] == word && (argc < 3 || std::stoi(argv[2]) == job.rank());
  };
  if (is_told("join-again")) {
    try {
      job = relay::Job::join();
    } catch (const relay::Error&) {
      std::fputs("caught\n", stderr);
    }
  }
  if (is_told("start-helper") && std::system("env -i $PROGRAM may-run-alone") != 0) return 4;
  if (is_told("stop-before")) std::raise(SIGSTOP);
  if (is_told("only-make")) ::sleep(2);
  relay::Conveyor<int> conveyor{job};
  if (argc > 1 && argv[1] == std::string{"only-make"}) return job.failure() ? 3 : 0;
  if (is_told("hang-until-ended")) {
    std::signal(SIGTERM, [](int) { std::_Exit(0); });
    while (true) ::pause();
  }
  if (is_told("slow")) {
    std::puts("joined");
    std::fflush(stdout);
    ::sleep(5);
  }
  while (argc > 1 && argv[1] == std::string{"block-between-epochs"} && !job.failure()) {
    if (is_told(argv[1])) ::usleep(300'000);
    conveyor.begin();
    bool has_pushed = false;
    while (conveyor.advance(has_pushed) == relay::Status::working) {
      has_pushed = has_pushed || conveyor.push((job.rank() + 1) % job.size(), 0);
      while (conveyor.pull()) continue;
    }
  }
  conveyor.begin();
  if (is_told("crash-within")) std::raise(SIGKILL);
  if (is_told("stop-within")) std::raise(SIGSTOP);
  if (is_told("copy-descriptors")) {
    for (int descriptor = 3; descriptor < 1024; ++descriptor) ::close(::dup(descriptor));
    // Long enough for the agent to look for signs of life.
    ::sleep(1);
  }
  if (is_told("clone-and-crash") || is_told("share-and-crash")) {
    const int flags = SIGCHLD | (is_told("share-and-crash") ? CLONE_FILES : 0);
    // No atfork handler runs, so the child keeps every descriptor. It lives until its input ends.
    if (::syscall(SYS_clone, flags, 0, 0, 0, 0) != 0) std::raise(SIGKILL);
    char letter = 0;
    ::_exit(static_cast<int>(::read(STDIN_FILENO, &letter, 1)));
  }
  if (const char* const ending = std::getenv("AFTER_TRAFFIC")) {
    int pushed = 0, pulled = 0;
    while (pulled < 1000 && conveyor.advance(false) == relay::Status::working) {
      for (int turn = 0; turn < 100 && conveyor.push(job.rank(), 0); ++turn) ++pushed;
      while (pulled < 1000 && conveyor.pull()) ++pulled;
    }
    std::printf("%d %d %d\n", job.rank(), pushed, pulled);
    std::fflush(stdout);
    if (ending == std::string{"abort"}) job.abort("bad item");
    if (ending == std::string{"leave"}) job.leave();
    if (ending == std::string{"replace"}) conveyor = relay::Conveyor<int>{job};
    while (is_told("hang")) ::pause();
    return 1;
  }
  if (is_told("return-within")) return 0;
  if (is_told("quit-within")) std::_Exit(0);
  if (is_told("abort-within")) return job.abort("bad input"), 1;
  while (is_told("hang")) ::pause();
  while (conveyor.advance(true) == relay::Status::working) continue;
  if (conveyor.failure()) {
    if (is_told("crash-when-told")) std::raise(SIGKILL);
    if (is_told("abort-when-told")) std::abort();
    if (is_told("quit-when-told")) std::_Exit(3);
    if (std::getenv("REGROUP") == nullptr) return 3;
    job = job.regroup({.allow_minority = std::getenv("REGROUP") == std::string{"minority"}});
    // Only work makes up for a loss.
    if (job.run_with_recovery([](relay::Job&) { return relay::Status::done; })) return 3;
  }
  std::puts("done");
  std::fflush(stdout);
  if (is_told("fork-writer") && ::fork() == 0) {
    const int file = ::creat(("out." + std::to_string(job.rank())).c_str(), 0600);
    ::sleep(4);
    std::_Exit(::write(file, "done\n", 5) < 0);
  }
  if (is_told("fork-sleeper") && ::fork() == 0) {
    ::sleep(5);
    std::_Exit(::write(STDOUT_FILENO, "late\n", 5) < 0);
  }
  if (is_told("fork-hopper") && ::fork() == 0) {
    for (const auto end = ::time(nullptr) + 6; ::time(nullptr) < end; ::usleep(1500)) {
      if (::fork() > 0) std::_Exit(0);
    }
    std::_Exit(::write(STDOUT_FILENO, "late\n", 5) < 0);
  }
  if (is_told("fork-hopping-writer") && ::fork() == 0) {
    const int file = ::creat(("out." + std::to_string(job.rank())).c_str(), 0600);
    for (const auto end = ::time(nullptr) + 8; ::time(nullptr) < end; ::usleep(1500)) {
      if (::fork() > 0) std::_Exit(0);
    }
    std::_Exit(::write(file, "done\n", 5) < 0);
  }
  if (is_told("fork-dribbler") && ::fork() == 0) {
    for (int line = 0; line < 15 && ::write(STDOUT_FILENO, "more\n", 5) > 0; ++line) ::sleep(1);
    std::_Exit(0);
  }
  if (is_told("linger-after")) ::sleep(3);
  if (is_told("leave-on-cue") || is_told("exit-on-cue") || is_told("abort-on-cue") ||
      is_told("abort-and-quit-on-cue")) {
    // The cue is a file in the working folder.
    const std::string cue = "leave" + std::to_string(job.rank());
    std::printf("%d %d\n", job.rank(), ::getpid());
    std::fflush(stdout);
    while (::access(cue.c_str(), F_OK) != 0) ::usleep(10000);
  }
  if (is_told("abort-on-cue")) job.abort("bad result"), std::exit(1);
  if (is_told("abort-and-quit-on-cue")) {
    job.abort("bad result");
    while (!job.failure()) ::usleep(10000);
    std::_Exit(0);
  }
  while (is_told("hang-after")) ::pause();
  if (is_told("crash-after")) std::raise(SIGKILL);
  if (is_told("leave-and-crash")) job.leave(), std::raise(SIGKILL);
  if (is_told("crash-at-exit") || is_told("exit-after") || is_told("exit-on-cue")) std::exit(0);
  if (is_told("return-3-after")) return 3;
  if (is_told("exit-3-after")) std::exit(3);
  if (is_told("fork-exits-3") && ::fork() == 0) std::exit(3);
  if (is_told("quit-after")) std::_Exit(0);
  if (is_told("abort-after")) return job.abort("bad input"), 1;
}
