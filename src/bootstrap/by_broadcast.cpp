// The courier of a group: one broadcast, which every rank takes part in exactly once.
#include "bootstrap/invitation.hpp"
#include "relay/base/error.hpp"

namespace relay::bootstrap {
namespace {

class BroadcastCourier : public Courier {
 public:
  explicit BroadcastCourier(Group::Broadcast broadcast) : broadcast_(std::move(broadcast)) {}

  void post(const std::optional<Invitation>& invitation) override {
    exchange(invitation ? invitation->to_text() : "");
  }

  Invitation fetch() override {
    if (!received_) received_ = Invitation::parse(exchange(""));
    if (received_) return *received_;
    throw StartupError("the job did not start, for lack of rank 0: see the error there", {0});
  }

 private:
  std::string exchange(std::string text) {
    text.resize(Invitation::max_bytes);
    try {
      broadcast_(std::as_writable_bytes(std::span{text}));
    } catch (const Error& error) {
      // Any other Error would be taken to mean "not yet", and a broadcast can't be tried again.
      throw StartupError(error.what());
    }
    return text;
  }

  Group::Broadcast broadcast_;
  std::optional<Invitation> received_;
};

}  // namespace

std::unique_ptr<Courier> by_broadcast(const Group& group) {
  return std::make_unique<BroadcastCourier>(group.broadcast);
}

}  // namespace relay::bootstrap
