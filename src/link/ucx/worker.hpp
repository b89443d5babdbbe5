// The adapter for UCX. Each conveyor has a worker of its own, so one that is not being advanced
// keeps nobody awake or waiting, and all that UCX holds for it goes when it does.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "link/adapter.hpp"
#include "link/ucx/context.hpp"

namespace relay::ucx {

class UcxStream;

class Worker final : public Adapter {
 public:
  Worker(os::Poller& poller, const Settings& settings);
  ~Worker() override;

  std::unique_ptr<Stream> make_stream(std::unique_ptr<Channel> connection,
                                      std::function<void()> on_silence) override;
  bool poll() override;
  bool arm() override;

  // The rest is for its links.

  void add(std::uint64_t token, UcxStream& link) { links_.emplace(token, &link); }
  void remove(std::uint64_t token) { links_.erase(token); }

  /// False for as long as the port is down that was down when the conveyor was made.
  bool is_started() const { return readiness_.has_value(); }
  ucp_worker_h handle() const { return handle_.get(); }
  const std::string& address() const { return address_; }
  /// The most that goes in one of the fabric's packets, so that UCX has nothing to reassemble.
  std::size_t max_piece_bytes() const { return max_piece_bytes_; }

 private:
  using Handle = std::unique_ptr<ucp_worker, decltype(&ucp_worker_destroy)>;

  void start(bool may_lack_device);
  void try_to_start_again();
  Handle create_worker(bool may_lack_device) const;
  os::Descriptor copy_event_descriptor() const;
  void learn_attributes();
  void ask_for_messages();
  void hand_over(std::span<const std::byte> header, std::span<const std::byte> piece);

  const Library& ucx_ = Library::get();
  os::Poller& poller_;
  Settings settings_;
  /// By token.
  std::map<std::uint64_t, UcxStream*> links_;
  Context context_{nullptr, ucx_.ucp_cleanup};
  Handle handle_{nullptr, ucx_.ucp_worker_destroy};
  os::Descriptor events_;
  std::optional<os::Readiness> readiness_;
  Time next_try_;
  std::string address_;
  std::size_t max_piece_bytes_ = 0;
  /// In a row, for an event that no poll has dealt with.
  int refusals_to_arm_ = 0;
};

}  // namespace relay::ucx
