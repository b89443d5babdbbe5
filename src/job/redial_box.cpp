#include "job/redial_box.hpp"

#include <utility>

namespace relay {

class RedialBox::LinksEnd final : public Redialer {
 public:
  explicit LinksEnd(std::shared_ptr<RedialBox> box) : box_(std::move(box)) {}

  ~LinksEnd() override {
    const std::scoped_lock lock{box_->mutex_};
    box_->is_abandoned_ = true;
    box_->connection_.reset();
  }

  void ask() override {
    if (box_->is_asked_) return;
    const std::scoped_lock lock{box_->mutex_};
    if (box_->has_news_) return;
    box_->is_asked_ = true;
    box_->wake_();
  }

  void call_off() override { box_->is_asked_ = false; }

  void give_up() override {
    if (!box_->has_given_up_.exchange(true)) box_->wake_();
  }

  bool has_news() const override { return box_->has_news_; }

  std::optional<NewConnection> take() override {
    const std::scoped_lock lock{box_->mutex_};
    box_->has_news_ = box_->has_peer_let_go_.load();
    return std::exchange(box_->connection_, std::nullopt);
  }

  bool has_peer_let_go() const override { return box_->has_peer_let_go_; }

  bool is_crowded() const override { return box_->is_crowded_.load(std::memory_order_relaxed); }

  void give_back(os::Socket socket) override {
    const std::scoped_lock lock{box_->mutex_};
    if (box_->has_news_) return;
    box_->given_back_ = std::move(socket);
    box_->has_given_back_ = true;
    box_->wake_();
  }

 private:
  std::shared_ptr<RedialBox> box_;
};

std::unique_ptr<Redialer> RedialBox::redialer_of(std::shared_ptr<RedialBox> box) {
  return std::make_unique<LinksEnd>(std::move(box));
}

std::optional<os::Socket> RedialBox::take_given_back() {
  if (!has_given_back_) return std::nullopt;
  const std::scoped_lock lock{mutex_};
  has_given_back_ = false;
  return std::exchange(given_back_, std::nullopt);
}

void RedialBox::put(NewConnection connection) {
  const std::scoped_lock lock{mutex_};
  // The peer is giving that one up.
  given_back_.reset();
  if (is_abandoned_) return;
  if (connection_) connection_->socket.reset_on_close();
  connection_ = std::move(connection);
  is_asked_ = false;
  has_news_ = true;
}

void RedialBox::note_let_go() {
  const std::scoped_lock lock{mutex_};
  is_asked_ = false;
  has_peer_let_go_ = true;
  has_news_ = true;
}

}  // namespace relay
