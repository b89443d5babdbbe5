// What a link and the control thread leave for each other. The link holds it as its Redialer.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "link/redialer.hpp"

namespace relay {

class RedialBox {
 public:
  /// `wake` must wake the control thread, and be safe to call after that has ended.
  explicit RedialBox(std::function<void()> wake) : wake_(std::move(wake)) {}

  /// The link's end. There is only one.
  static std::unique_ptr<Redialer> redialer_of(std::shared_ptr<RedialBox> box);

  // For the control thread.

  bool is_asked() const { return is_asked_; }
  bool is_abandoned() const { return is_abandoned_; }
  bool has_untaken_news() const { return has_news_; }
  bool take_giving_up() { return has_given_up_ && has_given_up_.exchange(false); }
  std::optional<os::Socket> take_given_back();
  void set_crowded(bool is_crowded) { is_crowded_.store(is_crowded, std::memory_order_relaxed); }
  /// Both answer what was asked, and must be followed by a ring of the doorbell.
  void put(NewConnection connection);
  void note_let_go();

 private:
  class LinksEnd;

  std::function<void()> wake_;
  std::mutex mutex_;
  std::optional<NewConnection> connection_;
  std::optional<os::Socket> given_back_;
  // Written under the lock. Sequentially consistent, as the doorbell requires.
  std::atomic<bool> has_news_ = false;
  std::atomic<bool> has_peer_let_go_ = false;
  std::atomic<bool> is_asked_ = false;
  std::atomic<bool> is_abandoned_ = false;
  std::atomic<bool> has_given_up_ = false;
  std::atomic<bool> has_given_back_ = false;
  std::atomic<bool> is_crowded_ = false;
};

}  // namespace relay
