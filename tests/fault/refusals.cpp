// refusals RESOURCE VICTIM N: a short count with a kill and a regroup, in which that rank is
// refused the nth descriptor, thread or allocation that it asks for after it has joined. A negative
// N also refuses all later ones. For refusals_test.py.
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <relay/relay.hpp>
#include <string_view>

namespace {

constexpr relay::Rank killed = 2;
constexpr std::uint64_t phases = 3;
constexpr std::uint64_t adds = 600;

std::string_view scarce;
long refused_one = 0;
std::atomic<bool> is_armed = false;
std::atomic<long> requests = 0;

bool is_refused(std::string_view resource) {
  if (!is_armed || resource != scarce) return false;
  const long number = ++requests;
  return refused_one < 0 ? number >= -refused_one : number == refused_one;
}

template <typename Function>
Function* real(Function* /*own*/, const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

/// The kernel refuses, so that a message's descriptors go the way that they would.
auto open_descriptors(auto call) {
  if (!is_refused("descriptors")) return call();
  static constinit std::mutex mutex;
  const std::scoped_lock lock{mutex};
  rlimit usual{};
  ::getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{3, usual.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &none);
  const auto result = call();
  const int error = errno;
  ::setrlimit(RLIMIT_NOFILE, &usual);
  errno = error;
  return result;
}

relay::Status count(relay::Job& job, relay::Checkpoints& checkpoints, relay::Rank first_rank) {
  relay::Updates updates{job};
  relay::Array<long> counts{updates, 16};
  relay::Array<long> total{updates, 1, {.conveyor = {.label = 1}}};
  relay::State state{checkpoints, updates};
  const relay::Status status = state.run(phases, [&](std::uint64_t phase) {
    if (first_rank == killed && phase == 1) static_cast<void>(std::raise(SIGKILL));
    for (std::uint64_t add = job.rank(); add < adds; add += job.size()) {
      counts.add(add % 16, 1);
      total.add(0, 1);
    }
  });
  if (status == relay::Status::done && total.owner(0) == job.rank())
    std::printf("total %ld\n", total.local().values().front());
  static_cast<void>(std::fflush(stdout));
  return status == relay::Status::done ? updates.finish() : status;
}

}  // namespace

// NOLINTBEGIN(*-no-malloc,*-inconsistent-declaration-parameter-name)
[[gnu::noinline]] void* operator new(std::size_t bytes) {
  if (is_refused("memory")) throw std::bad_alloc{};
  return std::malloc(bytes);
}
[[gnu::noinline]] void operator delete(void* memory) noexcept {
  std::free(memory);
}
[[gnu::noinline]] void operator delete(void* memory, std::size_t /*bytes*/) noexcept {
  std::free(memory);
}

extern "C" {

void* mmap(void* at, size_t bytes, int access, int flags, int file, off_t offset) noexcept {
  if (!is_refused("mappings")) return real(mmap, "mmap")(at, bytes, access, flags, file, offset);
  errno = ENOMEM;
  return MAP_FAILED;
}

int pthread_create(pthread_t* thread, const pthread_attr_t* options, void* (*run)(void*),
                   void* argument) noexcept {
  if (is_refused("threads")) return EAGAIN;
  return real(pthread_create, "pthread_create")(thread, options, run, argument);
}

int socket(int domain, int type, int protocol) noexcept {
  return open_descriptors([&] { return real(socket, "socket")(domain, type, protocol); });
}

int accept4(int listener, sockaddr* peer, socklen_t* bytes, int flags) {
  return open_descriptors([&] { return real(accept4, "accept4")(listener, peer, bytes, flags); });
}

int memfd_create(const char* name, unsigned flags) noexcept {
  return open_descriptors([&] { return real(memfd_create, "memfd_create")(name, flags); });
}

int open(const char* path, int flags, ...) {
  std::va_list rest;
  va_start(rest, flags);
  const mode_t mode = va_arg(rest, mode_t);
  va_end(rest);
  return open_descriptors([&] { return real(open, "open")(path, flags, mode); });
}

ssize_t recvmsg(int from, msghdr* message, int flags) {
  const auto receive = [&] { return real(recvmsg, "recvmsg")(from, message, flags); };
  msghdr peek{.msg_iov = message->msg_iov, .msg_iovlen = message->msg_iovlen};
  const bool brings_any = message->msg_controllen > 0 &&
                          real(recvmsg, "recvmsg")(from, &peek, MSG_PEEK | MSG_DONTWAIT) > 0 &&
                          (peek.msg_flags & MSG_CTRUNC) != 0;
  return brings_any ? open_descriptors(receive) : receive();
}
}
// NOLINTEND(*-no-malloc,*-inconsistent-declaration-parameter-name)

int main(int /*argc*/, char** argv) {
  scarce = argv[1];
  refused_one = std::stol(argv[3]);
  std::set_terminate([] {
    static_cast<void>(std::fputs("TERMINATED\n", stderr));
    std::abort();
  });
  relay::Job job = relay::Job::join();
  const relay::Rank first_rank = job.rank();
  const bool is_victim = first_rank == std::stoi(argv[2]);
  try {
    relay::Checkpoints checkpoints;
    is_armed = is_victim;
    const auto failure = job.run_with_recovery(
        [&](relay::Job& current) { return count(current, checkpoints, first_rank); });
    is_armed = false;
    if (is_victim) std::printf("requests %ld\n", requests.load());
    std::printf("rank %d: %s\n", first_rank, failure ? failure->message.c_str() : "done");
    return failure ? 1 : 0;
  } catch (const std::exception& error) {
    is_armed = false;
    std::printf("rank %d: threw %s\n", first_rank, error.what());
    return 1;
  }
}
