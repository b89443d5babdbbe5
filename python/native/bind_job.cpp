// Joining, regrouping and leaving, for relay/job.py.
#include <string>
#include <utility>

#include "api/job_access.hpp"
#include "bindings.hpp"
#include "session.hpp"

namespace relay::python {
namespace {

namespace py = pybind11;

JobHandle join(const JobOptions& options) {
  Session::clear_up();
  const Job job = [&] {
    const WithoutGil released;
    return run_interruptibly([options] { return Job::join(options); });
  }();
  return {&Session::open(job), job};
}

JobHandle next_generation(const JobHandle& self, const auto& work) {
  const Job next = self.session->wait_for(work);
  self.session->note_regroup(next);
  return {self.session, next};
}

JobHandle regroup(const JobHandle& self, const RegroupOptions& options) {
  const auto work = [job = self.job, options]() mutable { return job.regroup(options); };
  return next_generation(self, work);
}

/// One turn of Job::run_with_recovery(), after a phase that has failed. The phase itself runs on
/// Python's thread, so a stand-in fails once, and breaks off once the job has regrouped.
JobHandle recover(const JobHandle& self, const RegroupOptions& regrouping,
                  std::optional<int> max_regroups) {
  const RecoveryOptions options{.max_regroups = max_regroups, .regrouping = regrouping};
  const auto work = [job = self.job, options]() mutable {
    // To return `done` would count as progress.
    struct Regrouped : std::exception {};
    const auto stand_in = [failed = job.generation()](const Job& current) {
      if (current.generation() != failed) throw Regrouped{};
      return Status::failed;
    };
    try {
      throw JobFailed{job.run_with_recovery(stand_in, options).value()};
    } catch (const Regrouped&) {
      return job;
    }
  };
  return next_generation(self, work);
}

/// The last turn, after a phase that has returned. It may yet count as failed.
void note_done(JobHandle& self, bool is_outermost, int first_try_in) {
  self.session->call([&] {
    if (state::JobAccess{self.job}.has_seen_leavers_off())
      throw JobFailed{self.job.failure().value()};
    state::JobAccess{self.job}.note_call_done(is_outermost, first_try_in);
  });
}

void check(const JobHandle& self) {
  if (auto failure = self.session->look([&] { return self.job.failure(); })) {
    throw JobFailed{*failure};
  }
}

void give_up(const JobHandle& self, const std::string& how, bool has_raised) {
  self.session->give_up(self.job, how,
                        has_raised ? Abandonment::Why::raised : Abandonment::Why::unseen);
}

/// The roster never changes, so these need no turn.
template <typename Result, typename... Arguments>
auto from_roster(Result (Job::*query)(Arguments...) const) {
  return [query](const JobHandle& self, Arguments... arguments) {
    return (self.job.*query)(arguments...);
  };
}

void bind_options(py::module_& module) {
  py::class_<PortRange>(module, "PortRange").def(py::init<std::uint16_t, std::uint16_t>());
  py::class_<JobOptions>(module, "JobOptions")
      .def(py::init())
      .def_readwrite("timeout", &JobOptions::timeout)
      .def_readwrite("pause_limit", &JobOptions::pause_limit)
      .def_readwrite("listen_address", &JobOptions::listen_address)
      .def_readwrite("interface", &JobOptions::interface)
      .def_readwrite("port_range", &JobOptions::port_range)
      .def_readwrite("may_run_alone", &JobOptions::may_run_alone);
  py::class_<RegroupOptions>(module, "RegroupOptions")
      .def(py::init())
      .def_readwrite("replacement_wait", &RegroupOptions::replacement_wait)
      .def_readwrite("allow_minority", &RegroupOptions::allow_minority);
}

}  // namespace

void bind_job(py::module_& module) {
  bind_options(module);
  py::class_<JobHandle>(module, "Job")
      .def_static("join", join)
      .def("rank", from_roster(&Job::rank))
      .def("size", from_roster(&Job::size))
      .def("node_count", from_roster(&Job::node_count))
      .def("node_of", from_roster(&Job::node_of))
      .def("host_of", from_roster(&Job::host_of))
      .def("generation", from_roster(&Job::generation))
      .def("launch_rank", from_roster(&Job::launch_rank))
      .def("missing_ranks", from_roster(&Job::missing_ranks))
      .def("previous_rank", from_roster(&Job::previous_rank))
      .def("rank_of_previous", from_roster(&Job::rank_of_previous))
      .def("check", check)
      .def("abort", [](JobHandle& self,
                       const std::string& message) { self.session->abort(self.job, message); })
      .def("give_up", give_up)
      .def("note_own_trouble",
           [](const JobHandle& self, bool is_lack) { self.session->note_own_trouble(is_lack); })
      .def("regroup", regroup)
      .def("recover", recover)
      .def("note_done", note_done)
      .def("set_max_regroups",
           [](JobHandle& self, std::optional<int> limit, const std::string& site) {
             return self.session->set_max_regroups(self.job, limit, site);
           })
      .def("restore_max_regroups",
           [](JobHandle& self, std::optional<int> limit, bool has_raised) {
             self.session->restore_max_regroups(self.job, limit, has_raised);
           })
      .def("leave", [](const JobHandle& self) { self.session->leave(self.job); });
}

}  // namespace relay::python
