// All that the control thread does in one step: it answers callers, and keeps the current
// generation's mesh and link broker going. Only the control thread may touch it once that runs.
#pragma once

#include <list>
#include <memory>
#include <optional>

#include "job/application.hpp"
#include "job/link_broker.hpp"
#include "job/mesh.hpp"
#include "job/observer.hpp"
#include "link/reception.hpp"

namespace relay {

class ControlPlane {
 public:
  /// `on_cause` is for the ledgers, and must wake the control thread.
  ControlPlane(Switchboard& switchboard, Member self, std::vector<os::Socket> listeners,
               Doorbell& doorbell, const Attendance& attendance, std::function<void()> on_cause);

  /// From now on, callers that come with an enquiry get its answer.
  void refer_enquiries_to(Observer& observer) { observer_ = &observer; }
  /// Becomes a member of that generation.
  void enter(Roster roster, Time now);
  /// Asks that generation's members for admission, and enters the one that grants it.
  void apply_to(Roster roster);
  bool is_application_hopeless() const;
  /// False while an outcome has yet to be handed to a neighbour that is not connected, or is cut
  /// off. Were this process gone when that one came back, it would be named lost.
  bool may_leave(Time now);
  /// Call after each step until has_left(). It says farewell, if need be after waiting a moment
  /// for a verdict to hand on. From then on, steps only finish hanging up.
  void leave(Time now);

  void step(Time now);
  /// A long gap between two of these times, steps included, is a pause of the whole process.
  void note_running_at(Time time);

  /// Null until this process is a member.
  const std::shared_ptr<Generation>& generation() const { return generation_; }
  bool has_left() const { return has_left_; }
  /// While it is a member and has not left.
  Mesh& mesh() { return *mesh_; }
  LinkBroker& link_broker() { return *link_broker_; }

 private:
  struct Applicant {
    Member member;
    std::unique_ptr<Channel> channel;
  };

  /// Returns what ran out, if a caller had to be left waiting.
  std::optional<std::string> answer_callers(Time now);
  void answer(Caller caller, Time now);
  void answer_enquiry(Caller caller, Time now);
  Message refusal_of(const Hello& hello);
  bool has_named_lost(std::uint64_t incarnation);
  void look_after_applicants(Time now);
  void weigh_last_pause();
  void step_generation(Time now);
  void report_shortage(Time now);

  Switchboard& switchboard_;
  Member self_;
  Doorbell& doorbell_;
  const Attendance& attendance_;
  std::function<void()> on_cause_;
  std::list<Reception> receptions_;
  Observer* observer_ = nullptr;

  std::optional<Application> application_;
  std::shared_ptr<Generation> generation_;
  /// What led to it, unless this process entered as a newcomer.
  std::optional<Succession> succession_;
  std::optional<Mesh> mesh_;
  std::optional<LinkBroker> link_broker_;
  std::list<Applicant> applicants_;
  Time entered_at_{};
  std::optional<Time> first_shortage_;
  std::optional<Time> leave_by_;
  std::optional<Time> last_ran_at_;
  /// From the last pause that may have passed the pause limit.
  std::optional<Time> woke_at_;
  bool has_left_ = false;
};

}  // namespace relay
