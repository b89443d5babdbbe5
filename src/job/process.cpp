#include "job/process.hpp"

#include <unistd.h>

#include "os/environment.hpp"
#include "os/text.hpp"
#include "rendezvous/listening.hpp"

namespace relay {
namespace {

constexpr Duration default_timeout = 30s;

std::optional<Duration> duration_option(std::optional<std::chrono::milliseconds> from_code,
                                        const char* variable) {
  if (from_code) return from_code;
  return os::seconds_from_environment(variable);
}

Timeouts timeouts_from(const JobOptions& options) {
  Timeouts timeouts{duration_option(options.timeout, "RELAY_TIMEOUT_S").value_or(default_timeout),
                    duration_option(options.pause_limit, "RELAY_PAUSE_LIMIT_S")};
  if (timeouts.timeout <= 0s) throw MisuseError("the timeout (RELAY_TIMEOUT_S) must be above zero");
  if (timeouts.pause_limit <= 0s) timeouts.pause_limit.reset();
  return timeouts;
}

}  // namespace

Process::Process(const JobOptions& options, const std::optional<Group>& group)
    : options_(options),
      timeouts_(timeouts_from(options)),
      process_id_(::getpid()),
      launcher_(options, group),
      waiter_(doorbell_, attendance_, launcher_.crowding()) {}

Process::~Process() {
  // A forked child has a copy of this object, but no control thread and no part in the job.
  if (::getpid() != process_id_) static_cast<void>(control_.release());
  leave();
}

std::shared_ptr<Generation> Process::join() {
  const std::uint64_t incarnation = random_number();
  std::vector<os::Socket> listeners;
  const os::Address suggested = os::Address::resolve(launcher_.suggested_ip(), 0);
  listeners.push_back(
      rendezvous::listen_at(rendezvous::chosen_address(options_).value_or(suggested), options_));
  listeners.push_back(os::Socket::listen(local_address_of(incarnation)).value());
  const os::Address address = listeners.front().own_address();
  const std::string ip = address.is_wildcard() ? launcher_.suggested_ip() : address.ip();

  const Time enrolled_at = Clock::now();
  Admission admission = launcher_.enrol(incarnation, ip, address.port());
  control_ = std::make_unique<ControlThread>(launcher_.secret(), timeouts_, launcher_.self(),
                                             std::move(listeners), doorbell_, attendance_);
  control_->run([&](ControlPlane& plane, Time now) {
    // The job may have formed at any time since then.
    plane.note_running_at(enrolled_at);
    plane.refer_enquiries_to(observer_);
    if (admission.must_apply) {
      plane.apply_to(std::move(admission.roster));
    } else {
      plane.enter(std::move(admission.roster), now);
    }
    return true;
  });
  std::shared_ptr<Generation> generation;
  control_->run([&](ControlPlane& plane, Time) {
    generation = plane.generation();
    return generation ? !plane.mesh().membership().is_gathering() : plane.is_application_hopeless();
  });
  if (!generation) {
    throw NotAdmitted(concat("rank ", launcher_.self().launch_rank, " was not admitted: no member ",
                             "of the job is left, or none can be reached"));
  }
  if (admission.must_apply) launcher_.report_regroup(generation->roster);
  observer_.open(launcher_.secret(), generation);
  return generation;
}

std::shared_ptr<Generation> Process::regroup(Generation& generation,
                                             const RegroupOptions& options) {
  if (!control_) throw MisuseError("regroup: this process has left the job");
  const RegroupTerms terms{
      duration_option(options.replacement_wait, "RELAY_REPLACEMENT_WAIT_S").value_or(0s),
      options.allow_minority};
  control_->run([&](ControlPlane& plane, Time now) {
    if (plane.generation().get() != &generation) {
      throw MisuseError("regroup: this job has been regrouped. Use the job that was returned then");
    }
    plane.mesh().membership().ask_to_regroup(terms, now);
    return true;
  });
  launcher_.report_intent(/*is_carrying_on=*/true);

  std::shared_ptr<Generation> next;
  std::optional<std::string> refusal;
  control_->run([&](ControlPlane& plane, Time) {
    next = plane.generation();
    const Membership& membership = plane.mesh().membership();
    refusal = membership.refusal();
    return (next.get() != &generation && !membership.is_gathering()) || refusal;
  });
  if (refusal) {
    note_failure(generation);
    launcher_.report_intent(/*is_carrying_on=*/false);
    throw RegroupRefused(concat("rank ", generation.self, " can't regroup: ", *refusal));
  }
  launcher_.report_regroup(next->roster);
  observer_.enter(next);
  return next;
}

void Process::leave() {
  if (!control_) return;
  launcher_.report_intent(/*is_carrying_on=*/false);
  observer_.close();
  control_.reset();
}

std::optional<std::map<LinkId, LinkParts>> Process::connect_links(
    Generation& generation, ConveyorId conveyor, std::uint64_t plan,
    const std::vector<LinkOrder>& links) {
  std::optional<std::map<LinkId, LinkParts>> parts;
  // That covers a generation that this process has left or regrouped from.
  if (generation.ledger.is_halted()) return parts;

  generation.ledger.await(conveyor, 1);
  control_->run([&](ControlPlane& plane, Time now) {
    plane.link_broker().order(conveyor, plan, links, now);
    return true;
  });
  control_->run([&](ControlPlane& plane, Time) {
    if (generation.ledger.is_halted()) return true;
    // With the mesh's lines up before any epoch, whoever leaves has someone to tell.
    if (plane.mesh().is_established()) parts = plane.link_broker().collect();
    return parts.has_value();
  });
  generation.ledger.await(conveyor, 0);
  return parts;
}

std::shared_ptr<const Doorbell> Process::doorbell_of(const Member& neighbour, LinkParts& parts) {
  std::weak_ptr<const Doorbell>& known = neighbours_doorbells_[neighbour.incarnation];
  std::shared_ptr<const Doorbell> doorbell = known.lock();
  if (!doorbell) {
    doorbell = std::make_shared<Doorbell>(parts.doorbell_memory, std::move(parts.doorbell_bell));
    known = doorbell;
  }
  return doorbell;
}

void Process::note_failure(const Generation& generation) {
  if (generation.roster.generation <= last_failure_reported_) return;
  last_failure_reported_ = generation.roster.generation;
  observer_.look_for_failure();
  launcher_.report_failure(generation.roster.generation);
}

}  // namespace relay
