// What Python holds of an Updates, which its counters and its State share.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "bindings.hpp"
#include "relay/collectives/collectives.hpp"
#include "relay/updates/updates.hpp"
#include "session.hpp"

namespace relay::python {

/// The containers go when their Updates does. Every one of them takes part in every phase, so the
/// garbage collector must not drop one in some processes and keep it in others.
struct Phases {
  explicit Phases(const JobHandle& job) : session(*job.session), updates(job.job) {}

  const Job& job() const { return updates.job(); }

  void throw_if_failed() const {
    if (updates.failure()) throw JobFailed{*updates.failure()};
  }

  void begin_and_serve(bool is_blocked = false) {
    if (has_conveyors && !is_open) session.note_epoch_begun();
    is_open = has_conveyors;
    is_blocked ? updates.serve_while_blocked() : updates.begin_and_serve();
    throw_if_failed();
  }

  /// Collective, between phases. Destroys the older gathers whose users have gone in all processes.
  void add_gather(std::shared_ptr<void> gather, std::weak_ptr<void> user);

  struct UsedGather {
    std::shared_ptr<void> gather;
    std::weak_ptr<void> user;
  };

  Session& session;
  Updates updates;
  /// See Session::make().
  bool is_open = false;
  bool has_conveyors = false;
  std::vector<std::shared_ptr<void>> containers;
  std::vector<UsedGather> gathers;
  std::optional<Collectives> collectives;
};

struct UpdatesHandle {
  explicit UpdatesHandle(const JobHandle& job)
      : session(job.session), phases(session->make<Phases>(job)) {}

  void finish() const {
    session->wait_for([shared = phases] {
      if (shared->updates.finish() == Status::failed) shared->throw_if_failed();
      shared->is_open = false;
    });
  }

  void serve() const {
    session->call([&] {
      phases->updates.serve();
      phases->throw_if_failed();
    });
  }

  void begin_and_serve() const {
    session->call([&] { phases->begin_and_serve(); });
  }

  Session* session;
  std::shared_ptr<Phases> phases;
};

}  // namespace relay::python
