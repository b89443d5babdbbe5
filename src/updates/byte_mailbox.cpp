// ByteMailbox, and the chute behind it, which sends each item as a run of cells.
#include "relay/updates/byte_mailbox.hpp"

#include <string>
#include <utility>

#include "relay/updates/detail/chute.hpp"
#include "relay/updates/detail/label.hpp"
#include "updates/sized_conveyor.hpp"

namespace relay {

class SizedChute final : public detail::Chute {
 public:
  SizedChute(Updates& updates, std::size_t max_item_bytes, ByteMailbox::Handler handler,
             const UpdateOptions& options)
      : Chute(updates, detail::Reach::anywhere, options),
        handler_(std::move(handler)),
        items_(updates.job(), max_item_bytes, options.conveyor, options.assembly_bytes, this) {}
  ~SizedChute() { note_destruction(); }

  [[gnu::always_inline]] void send(Rank target, std::span<const std::byte> item) {
    {
      const detail::ThreadGuard::Gate::Pass pass{gate()};
      if (may_pass_gate() && items_.push_small(target, item)) [[likely]] {
        return;
      }
    }
    send_slowly(target, item);
  }

  [[gnu::noinline]] void send_slowly(Rank target, std::span<const std::byte> item) {
    {
      const detail::ThreadGuard::Gate::Pass pass{gate()};
      if (may_pass_gate() && items_.push_short(target, item)) return;
    }
    if (item.size() > items_.max_item_bytes()) {
      throw MisuseError("send: an item of " + std::to_string(item.size()) +
                        " bytes, but this mailbox was made for up to " +
                        std::to_string(items_.max_item_bytes()));
    }
    if (is_witnessed()) {
      const detail::ThreadGuard::Entry entry{thread_guard()};
      const bool is_dropped = !entry || does_witness_drop();
      // Its bytes may have padding.
      if (entry) show_to_witness([&] { return item.size(); });
      if (is_dropped) return;
    }
    send_bytes(target, item);
  }

  std::size_t room_bytes() const { return items_.room_bytes(); }

 private:
  void begin(Ending ending) override { items_.begin(ending); }

  detail::Offer offer(Rank target, std::span<const std::byte> item) override {
    return items_.offer(target, item);
  }

  bool needs_consent() const override { return items_.awaits_hall(); }

  Status advance(bool no_more_pushes) override {
    const Status status = items_.advance(no_more_pushes);
    // Even while the handler is stopped.
    if (status == Status::working) items_.serve();
    return status;
  }

  void call_handler(std::span<const std::byte> item, Rank from) {
    const detail::ProgramsCode call;
    handler_(item, from);
  }

  void deliver() override {
    const auto handle = [&](detail::Backlog::Entry entry) {
      call_handler(entry.item, entry.target);
    };
    if (has_set_aside() && !deliver_set_aside(handle)) return;
    items_.pull_each([&](std::span<const std::byte> item, Rank from) {
      call_handler(item, from);
      return !should_yield();
    });
  }

  void set_arrivals_aside() override {
    items_.serve();
    while (may_set_aside()) {
      const auto arrival = items_.pull();
      if (!arrival) return;
      set_aside({arrival->from, arrival->item});
    }
  }

  std::size_t transport_bytes() const override { return items_.statistics().memory_bound_bytes; }
  std::uint64_t items_pulled() const override { return items_.statistics().pulled; }

  ByteMailbox::Handler handler_;
  SizedConveyor items_;
};

ByteMailbox::ByteMailbox(Updates& updates, std::size_t max_item_bytes, Handler handler,
                         const UpdateOptions& options)
    : registration_(updates, typeid(ByteMailbox), options),
      chute_(std::make_unique<SizedChute>(
          updates, max_item_bytes, std::move(handler),
          detail::labelled<ByteMailbox>(options, {max_item_bytes, options.assembly_bytes}))),
      anchor_(updates) {}

ByteMailbox::~ByteMailbox() = default;

void ByteMailbox::send(Rank target, std::span<const std::byte> item) {
  chute_->send(target, item);
}

std::size_t ByteMailbox::max_unasked_bytes() const {
  return chute_->room_bytes();
}

std::size_t ByteMailbox::memory_bound_bytes() const {
  return chute_->memory_bound_bytes();
}

}  // namespace relay
