// All that the control thread does in one step: it speaks with the agent, answers callers, and
// keeps the link broker going. Only the control thread may touch it once that runs.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>

#include "channel/reception.hpp"
#include "job/agent_client.hpp"
#include "job/deadlock_watch.hpp"
#include "job/link_broker.hpp"
#include "job/observer.hpp"
#include "job/presence_check.hpp"
#include "job/refusal_watch.hpp"
#include "job/stop_meter.hpp"
#include "job/wait_tracer.hpp"

namespace relay {

class ControlPlane {
 public:
  struct Parts {
    Member self;
    std::vector<os::Socket> listeners;
    AgentConnection agent;
    std::shared_ptr<LedgerMemory> ledger_memory;
    Doorbell& doorbell;
    Observer& observer;
    /// The agent sends its first roster without waiting for anything.
    bool is_member = false;
  };

  /// `on_cause` is for the ledgers, and must wake the control thread.
  ControlPlane(Switchboard& switchboard, Parts parts, std::function<void()> on_cause);

  void step(Time now);

  /// Null until this process is a member.
  const std::shared_ptr<Generation>& generation() const { return generation_; }
  LinkBroker& link_broker() { return *link_broker_; }
  /// Either a new generation follows, or a refusal.
  void ask_to_regroup(const RegroupRequest& request);
  /// Of the last regroup, or of admission.
  const std::optional<std::string>& refusal() const { return refusal_; }
  void tell_agent(const FromProcess& message);
  /// Fails the generation, and leaves it to the agents whether this process is lost or aborts it.
  /// Returns false, and does nothing, if the job would not go on in either case.
  /// Only this process is told the `particulars`.
  bool report_shortage(const Shortage& shortage, const std::string& particulars = "");
  /// The same for what os::lack_behind() names.
  bool report_lack(const char* resource, const std::string& message);
  /// Tells the launcher that this process may end of a lack, before any ruling has come.
  void note_lack();

  /// Keep stepping until has_left().
  void leave(Time now, Leave notice = {});
  bool has_left(Time now) const;

 private:
  struct Operator {
    std::unique_ptr<Channel> channel;
    bool awaits_drain = false;
  };

  struct EarlyCaller {
    Caller caller;
    Time until;
  };

  void hear_agent(Time now);
  void hear(const ToProcess& message, Time now);
  /// Does nothing unless this process is a member.
  void enter(SharedRoster roster);
  void take_ruling(Ruling ruling);
  Conduct& conduct() { return parts_.ledger_memory->header().conduct; }
  bool may_regroup() const;
  void report_trouble();
  void report_pace(Time now);
  void answer_callers(Time now);
  /// Nothing unless it is a question that this process can answer.
  std::optional<Message> reply_to(const Message& question);
  void answer(Caller caller, Time now);
  void answer_early_callers(Time now);
  void put_off(Caller caller, Time now);
  void take_order(const Order& order, std::unique_ptr<Channel> channel);
  void answer_order(const OrderReply& reply);

  Switchboard& switchboard_;
  Parts parts_;
  std::function<void()> on_cause_;
  std::list<Reception> receptions_;

  std::shared_ptr<Generation> generation_;
  std::optional<LinkBroker> link_broker_;
  std::optional<DeadlockWatch> deadlock_watch_;
  std::optional<PresenceCheck> presence_check_;
  std::optional<RefusalWatch> refusal_watch_;
  std::optional<WaitTracer> wait_tracer_;
  std::optional<std::string> refusal_;
  bool is_regrouping_ = false;
  /// They may have the next roster already, and each call again would cost a whole handshake.
  std::list<EarlyCaller> early_callers_;
  bool is_asked_about_queue_ = false;
  /// Never in a job of one host.
  Time next_pace_ = never;
  StopMeter stop_meter_;
  /// Operators that wait for an answer, by their orders' ids. A drain gets it as the process
  /// leaves.
  std::map<std::uint64_t, Operator> operators_;
  /// Once it leaves: how long it may wait for its agent.
  std::optional<Time> leave_by_;
};

}  // namespace relay
