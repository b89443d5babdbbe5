#include "os/uring.hpp"

#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <utility>

#include "os/environment.hpp"

namespace relay::os {
namespace {

constexpr unsigned queue_entries = 256;

std::size_t queues_bytes(const io_uring_params& layout) {
  return std::max(layout.sq_off.array + layout.sq_entries * sizeof(std::uint32_t),
                  layout.cq_off.cqes + layout.cq_entries * sizeof(io_uring_cqe));
}

}  // namespace

std::unique_ptr<Uring> Uring::open(const Descriptor& bell) {
  if (count_from_environment("RELAY_IO_URING").value_or(0) == 0) return nullptr;
  // The kernel never interrupts this thread to finish a request. It raises a flag instead.
  io_uring_params layout{.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                                  IORING_SETUP_TASKRUN_FLAG | IORING_SETUP_SUBMIT_ALL};
  const auto ring = static_cast<int>(::syscall(SYS_io_uring_setup, queue_entries, &layout));
  if (ring < 0) return nullptr;
  return std::unique_ptr<Uring>{new Uring{Descriptor{ring}, layout, bell.number()}};
}

Uring::Uring(Descriptor ring, const io_uring_params& layout, int bell)
    : ring_(std::move(ring)),
      layout_(layout),
      queues_(Mapping::shared_part(ring_, IORING_OFF_SQ_RING, queues_bytes(layout))),
      entries_(
          Mapping::shared_part(ring_, IORING_OFF_SQES, layout.sq_entries * sizeof(io_uring_sqe))),
      bell_(bell) {
  for (std::uint32_t slot = 0; slot < layout_.sq_entries; ++slot) {
    word(layout_.sq_off.array + slot * sizeof slot) = slot;
  }
}

void Uring::send(Request& request, const Descriptor& socket, std::span<const std::byte> bytes) {
  io_uring_sqe& entry = queue(IORING_OP_SEND, socket.number(), &request);
  entry.addr = reinterpret_cast<std::uintptr_t>(bytes.data());
  entry.len = static_cast<std::uint32_t>(bytes.size());
  entry.msg_flags = MSG_NOSIGNAL | MSG_WAITALL;
}

void Uring::receive(Request& request, const Descriptor& socket, std::span<std::byte> room) {
  io_uring_sqe& entry = queue(IORING_OP_RECV, socket.number(), &request);
  entry.addr = reinterpret_cast<std::uintptr_t>(room.data());
  entry.len = static_cast<std::uint32_t>(room.size());
}

void Uring::cancel(Request& request) {
  while (request.is_pending) {
    queue(IORING_OP_ASYNC_CANCEL, -1, nullptr).addr = reinterpret_cast<std::uintptr_t>(&request);
    enter(1ms);
  }
}

void Uring::submit() {
  const std::uint32_t flags = std::atomic_ref{word(layout_.sq_off.flags)}.load();
  if (unsubmitted() > 0 || (flags & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0) enter(0s);
}

bool Uring::wait(Duration limit) {
  if (!bell_watch_.is_pending) watch_bell();
  if (limit > 0s && !has_news_) {
    enter(std::min<Duration>(limit, 1h));
  } else {
    submit();
  }
  return std::exchange(has_news_, false);
}

std::uint32_t& Uring::word(std::uint32_t offset) const {
  return *reinterpret_cast<std::uint32_t*>(queues_.bytes().data() + offset);
}

// The kernel touches the queues' counters only inside enter(), so plain accesses will do.

std::uint32_t Uring::unsubmitted() const {
  return word(layout_.sq_off.tail) - word(layout_.sq_off.head);
}

io_uring_sqe& Uring::queue(std::uint8_t operation, int descriptor, Request* request) {
  while (unsubmitted() == layout_.sq_entries) enter(0s);
  const std::uint32_t slot = word(layout_.sq_off.tail)++ % layout_.sq_entries;
  io_uring_sqe& entry = reinterpret_cast<io_uring_sqe*>(entries_.bytes().data())[slot];
  entry = {};
  entry.opcode = operation;
  entry.fd = descriptor;
  entry.user_data = reinterpret_cast<std::uintptr_t>(request);
  if (request != nullptr) *request = {.is_pending = true};
  return entry;
}

void Uring::watch_bell() {
  io_uring_sqe& entry = queue(IORING_OP_POLL_ADD, bell_, &bell_watch_);
  entry.poll32_events = POLLIN;
  entry.len = IORING_POLL_ADD_MULTI;
}

void Uring::enter(Duration limit) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(limit);
  const __kernel_timespec timeout{seconds.count(),
                                  std::chrono::nanoseconds{limit - seconds}.count()};
  const io_uring_getevents_arg argument{.ts = reinterpret_cast<std::uintptr_t>(&timeout)};
  const long result =
      ::syscall(SYS_io_uring_enter, ring_.number(), unsubmitted(), limit > 0s ? 1 : 0,
                IORING_ENTER_GETEVENTS | IORING_ENTER_EXT_ARG, &argument, sizeof argument);
  if (result < 0 && errno != EINTR && errno != ETIME && errno != EBUSY && errno != EAGAIN) {
    throw_system_error("wait on an io_uring");
  }
  collect();
}

void Uring::collect() {
  const auto* const completions =
      reinterpret_cast<const io_uring_cqe*>(queues_.bytes().data() + layout_.cq_off.cqes);
  for (std::uint32_t& head = word(layout_.cq_off.head); head != word(layout_.cq_off.tail); ++head) {
    const io_uring_cqe& completion = completions[head % layout_.cq_entries];
    has_news_ = true;
    if (completion.user_data == 0) continue;
    *reinterpret_cast<Request*>(completion.user_data) = {
        .is_pending = (completion.flags & IORING_CQE_F_MORE) != 0, .result = completion.res};
  }
}

}  // namespace relay::os
