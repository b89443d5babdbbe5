// One simulated process from start to end. It plays the part of src/job: it waits for a roster,
// runs the program, and then regroups or leaves. Its control thread speaks with the agent.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "fake_ledger_memory.hpp"
#include "post.hpp"
#include "roster/loss_budget.hpp"

namespace relay::sim {

class Agent;

class Process {
 public:
  struct Letter {
    /// Null once the agent has gone.
    std::shared_ptr<const ToProcess> message;
    /// If that is a roster.
    Cohort* cohort = nullptr;
  };

  Process(Stage& stage, Agent& agent, int id, Rank launch_rank);

  void hear(Letter letter);
  void crash();
  /// Closes all that the process has open, as its kernel does at its end.
  void let_go() { generation_.reset(); }

  Body& body() { return body_; }
  Agent& agent() { return agent_; }
  const Member& member() const { return member_; }
  LedgerMemory& ledger_memory() { return ledger_memory_; }
  /// For the report of a hang.
  const char* occupation() const;

 private:
  enum class Phase { applying, connecting, running, regrouping, leaving };

  struct Generation {
    Generation(Process& process, Cohort& cohort);

    Ledger ledger;
    Post post;
    /// When it gives up on a link that it can't make.
    Time link_due = never;
    /// Last, because it uses the ledger until it goes.
    std::unique_ptr<Application> program;
  };

  RecoveryFlags& flags() { return ledger_memory_.header().recovery; }
  void step_application();
  void heed_notice_at_commit();
  bool stops_for_an_applicant();
  Partners partners() const;
  bool connect();
  void end_program(Status outcome);

  void step_control();
  /// These two stand for the RecoveryTracker.
  void count_losses(const Cohort& next);
  void publish_budget();
  void read(const Letter& letter);
  void enter(Cohort& cohort);
  void take_ruling(Ruling ruling);
  /// Returns whether the ruling is to be passed on.
  bool apply_plant(Ruling& ruling);
  void take_refusal(const std::string& why);
  void send(const FromProcess& message);
  void end();

  Stage& stage_;
  Agent& agent_;
  Body body_;
  Member member_;
  FakeLedgerMemory ledger_memory_;
  Phase phase_ = Phase::applying;
  std::unique_ptr<Generation> generation_;
  /// Nothing until it has been through a commit.
  std::optional<LossBudget> budget_;
  std::vector<Letter> inbox_;
  std::vector<FromProcess> outbox_;
  bool has_lost_agent_ = false;
  bool has_told_partners_ = false;
  /// Its next epoch stands for the hand-over, and it leaves once that is done.
  bool is_handing_over_ = false;
  /// By leave(), and not for a notice.
  bool has_chosen_to_leave_ = false;
};

}  // namespace relay::sim
