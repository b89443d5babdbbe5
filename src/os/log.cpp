#include "os/log.hpp"

#include <poll.h>
#include <unistd.h>

#include <cerrno>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <utility>

#include "os/environment.hpp"
#include "os/signals.hpp"

namespace relay::os {
namespace {

/// So that on a healthy stream a line is out before whatever follows from it.
constexpr Duration patience_for_a_line = 100ms;
constexpr Duration patience_at_the_end = 5s;
constexpr std::size_t most_waiting_lines = 10'000;

thread_local BackgroundLog* background_log = nullptr;

/// In one write if it can be, so that the lines of many processes do not interleave.
void write_whole(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = ::write(STDERR_FILENO, text.data(), text.size());
    if (written >= 0) {
      text.remove_prefix(written);
    } else if (errno == EAGAIN) {
      // Any process that shares the stream may have made it non-blocking.
      pollfd stream{.fd = STDERR_FILENO, .events = POLLOUT};
      ::poll(&stream, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

LogLevel chosen_level() {
  // info and debug say more; neither gain nor cost was measured, and no reason for the default is
  // recorded. Use them to trace a problem. No journal entry; see docs/observing.md.
  const std::string name = text_from_environment("RELAY_LOG").value_or("warn");
  if (name == "off") return LogLevel::off;
  if (name == "info") return LogLevel::info;
  if (name == "debug") return LogLevel::debug;
  if (name != "warn") {
    write_log_line("RELAY_LOG is \"" + name +
                   "\", but must be off, warn, info or debug. Using warn");
  }
  return LogLevel::warn;
}

}  // namespace

bool is_logged(LogLevel level) {
  static const LogLevel chosen = chosen_level();
  return level <= chosen;
}

void write_log_line(const std::string& line) {
  const std::string whole = "relay: " + line + "\n";
  if (background_log != nullptr && background_log->take(whole)) return;
  const MutedSignal muted{SIGPIPE};
  [[maybe_unused]] const auto ignored = ::write(STDERR_FILENO, whole.data(), whole.size());
}

struct BackgroundLog::Queue {
  std::mutex mutex;
  std::condition_variable emptied;
  std::deque<std::string> lines;
  std::size_t left_out = 0;
  bool has_writer = false;
};

BackgroundLog::BackgroundLog() : process_id_(::getpid()), queue_(std::make_shared<Queue>()) {
  background_log = this;
}

BackgroundLog::~BackgroundLog() {
  background_log = nullptr;
  if (writer_.joinable()) await_writer(patience_at_the_end);
  if (writer_.joinable()) writer_.detach();
}

bool BackgroundLog::take(const std::string& text) {
  if (::getpid() != process_id_) return false;
  {
    const std::scoped_lock lock{queue_->mutex};
    if (queue_->lines.size() < most_waiting_lines) {
      queue_->lines.push_back(text);
    } else {
      ++queue_->left_out;
    }
    if (std::exchange(queue_->has_writer, true)) return true;
  }
  if (writer_.joinable()) writer_.join();
  try {
    const BlockedSignals blocked;
    writer_ = std::thread{drain, queue_};
  } catch (const std::exception&) {
    queue_->lines.clear();
    queue_->has_writer = false;
    return false;
  }
  await_writer(patience_for_a_line);
  return true;
}

void BackgroundLog::drain(const std::shared_ptr<Queue>& queue) {
  std::unique_lock lock{queue->mutex};
  while (!queue->lines.empty()) {
    std::string text = std::move(queue->lines.front());
    queue->lines.pop_front();
    if (const std::size_t count = queue->lines.empty() ? std::exchange(queue->left_out, 0) : 0)
      text += concat("relay: ", count, " lines were left out while standard error was blocked\n");
    lock.unlock();
    write_whole(text);
    lock.lock();
  }
  queue->has_writer = false;
  queue->emptied.notify_one();
}

void BackgroundLog::await_writer(Duration limit) {
  std::unique_lock lock{queue_->mutex};
  if (!queue_->emptied.wait_for(lock, limit, [this] { return !queue_->has_writer; })) return;
  lock.unlock();
  writer_.join();
}

}  // namespace relay::os
