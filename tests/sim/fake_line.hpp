// The connections of one link between hosts, one after another, and what the control threads do to
// get it the next. Whatever strikes a connection here may only delay: the checkers know nothing of
// it.
#pragma once

#include <array>
#include <deque>
#include <functional>

#include "fake_handover.hpp"
#include "fake_stream.hpp"
#include "link/stream_source.hpp"
#include "roster/ledger.hpp"

namespace relay::sim {

/// It must last as long as the timeline runs.
class FakeLine {
 public:
  struct End {
    Body* body = nullptr;
    FakeStream::Use use = FakeStream::Use::items;
    Ledger* ledger = nullptr;
    ConveyorId conveyor = 0;
    /// The last epoch that this end has had as done.
    std::function<Epoch()> done;
  };

  /// If `takes_kept`, its first connection is one that has been kept, if there is any.
  FakeLine(Stage& stage, std::array<Body*, 2> bodies, bool takes_kept);

  /// The link's first stream, which is also its last unless make_source() follows.
  std::unique_ptr<Stream> open(int end, End details);
  std::unique_ptr<StreamSource> make_source(int end);
  const bool& is_opened_by(int end) const { return sides_[end].is_opened; }
  /// Null unless it has taken a kept connection.
  const FakeHandover* handover() const { return handover_.get(); }

 private:
  class Source;

  struct Side : End {
    bool is_opened = false;
    bool has_let_go = false;
    bool is_told_of_letting_go = false;
    bool is_asking = false;
    bool is_calling = false;
    // Numbers of connections.
    std::size_t offered = 0;
    std::size_t taken = 0;
    bool is_polling = false;
    bool has_given_back = false;
  };

  std::unique_ptr<Stream> make_stream(int end);
  /// Runs that in the control thread of one end, once a packet from the other has reached it.
  void send_to(int end, std::function<void()> arrive);
  void in_control_thread(int end, const std::function<void()>& step);
  void call(int caller);
  void answer(int caller);
  void offer(int end, std::size_t connection);
  /// For an end that may have missed `done`.
  void poll_for_done(int end, Duration wait);
  void give_back(int end, FakeStream& stream);

  Stage& stage_;
  std::array<Side, 2> sides_;
  std::deque<FakeConnection> connections_;
  std::unique_ptr<FakeHandover> handover_;
};

}  // namespace relay::sim
