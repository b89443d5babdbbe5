// Commits and restores, for relay/state.py.
#include <array>
#include <cstring>
#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <tuple>

#include "bindings.hpp"
#include "buffers.hpp"
#include "padded_rows.hpp"
#include "phases.hpp"
#include "relay/state/state.hpp"
#include "slice_feed.hpp"
#include "state/state_access.hpp"

namespace relay::python {
namespace {

namespace py = pybind11;

/// A State, and all that must outlive it but the counters.
struct Keeping {
  Keeping(std::shared_ptr<Checkpoints> held_in, Phases& phases)
      : checkpoints(std::move(held_in)),
        updates(phases.updates),
        state(kept_values(), *checkpoints, phases.updates) {}

  /// Equal dicts may differ in their order. Rank 0's is the one that is kept.
  detail::KeptValues kept_values() {
    auto kept = detail::KeptValues::of(values);
    kept.save = [this, save = kept.save](detail::Bytes& bytes) {
      catch_up_with_slices();
      save(bytes);
    };
    kept.load = [this, load = kept.load](detail::Reader bytes) {
      load(bytes);
      if (const auto running = feed.lock()) running->replace_values(values);
    };
    kept.align = [this](const detail::KeptValues::Broadcast& broadcast) {
      catch_up_with_slices();
      const detail::Bytes first = broadcast(detail::Bytes{digest}.append(values));
      if (first.starts_with(digest)) values = std::string_view{first}.substr(digest.size());
    };
    return kept;
  }

  void catch_up_with_slices() {
    const std::shared_ptr<SliceFeed> running = feed.lock();
    std::optional<SliceFeed::Values> now = running ? running->fetch_values(updates) : std::nullopt;
    if (!now) return;
    values = std::move(now->text);
    digest = std::move(now->digest);
  }

  std::shared_ptr<Checkpoints> checkpoints;
  const Updates& updates;
  /// Of the resumable phase that is running.
  std::weak_ptr<SliceFeed> feed;
  std::string values;
  /// Of the values, whatever their order.
  std::string digest;
  State state;
};

/// Python's end of a resumable phase that is running.
class FeedHandle {
 public:
  explicit FeedHandle(std::shared_ptr<SliceFeed> feed) : feed_(std::move(feed)) {}

  std::tuple<std::optional<std::string>, std::optional<std::uint64_t>, bool> next_request() {
    const WithoutGil released;
    SliceFeed::Request request = feed_->next_request();
    return {std::move(request.new_values), request.slice, request.wants_values};
  }

  void give_values(const std::string& text, const std::string& digest) {
    feed_->give_values({text, digest});
  }

  void add(const ResumablePhase& target, const py::buffer& key_array,
           const py::buffer& amount_array) {
    const Buffer keys{key_array};
    const Buffer amounts{amount_array};
    if (keys.size() != amounts.size()) throw py::value_error("give one amount for each key");
    constexpr std::size_t batch_updates = 1 << 16;
    const WithoutGil released;
    for (std::size_t first = 0; first < keys.size(); first += batch_updates) {
      const std::size_t size = std::min(batch_updates, keys.size() - first);
      SliceFeed::Batch batch{std::vector<std::byte>(size * target.key_bytes),
                             std::vector<std::byte>(size * target.amount_bytes), target.send};
      copy_padded(keys, first, size, target.key_bytes, batch.keys);
      copy_padded(amounts, first, size, target.amount_bytes, batch.amounts);
      feed_->give(std::move(batch));
    }
  }

  void end_slice() {
    const WithoutGil released;
    feed_->give({.ends_slice = true});
  }

  void give_up(const std::string& why, bool is_own_trouble) {
    feed_->give_up({why, is_own_trouble});
  }

 private:
  std::shared_ptr<SliceFeed> feed_;
};

class StateHandle {
 public:
  StateHandle(const std::shared_ptr<Checkpoints>& checkpoints, const UpdatesHandle& updates)
      : session_(*updates.session), phases_(updates.phases) {
    keeping_ = session_.wait_for([phases = phases_, checkpoints] {
      const auto keeping = std::make_shared<Keeping>(checkpoints, *phases);
      phases->containers.push_back(keeping);
      phases->is_open = false;
      return keeping.get();
    });
  }

  /// Takes the program's values, and returns them as they are afterwards.
  template <auto call, typename... Arguments>
  std::string run(const std::string& values, const std::string& digest, Arguments... arguments) {
    return session_.wait_for([phases = phases_, keeping = keeping_, values, digest, arguments...] {
      keeping->feed.reset();
      keeping->values = values;
      keeping->digest = digest;
      const Status status = std::invoke(call, keeping->state, arguments...);
      if (status == Status::failed) throw JobFailed{phases->updates.job().failure().value()};
      phases->is_open = false;
      return keeping->values;
    });
  }

  /// The phase runs on a thread of its own, which owns all that it uses. Call stop_making() after
  /// it.
  FeedHandle start_resumable(const std::optional<ResumablePhase>& only, std::uint64_t number,
                             std::uint64_t slices, const std::string& values,
                             const std::string& digest) {
    const ResumablePhase phase = only.value_or(ResumablePhase{});
    const auto feed = std::make_shared<SliceFeed>(session_);
    session_.set_making_slices(true);
    session_.start(
        [=, phases = phases_, keeping = keeping_] {
          keeping->values = values;
          keeping->digest = digest;
          keeping->feed = feed;
          const Status status =
              phase.run(keeping->state, phases->updates, Phase{number}, slices, *feed);
          phases->is_open = false;
          if (status == Status::failed) throw JobFailed{phases->updates.job().failure().value()};
        },
        [feed](std::exception_ptr error) { feed->end(std::move(error)); });
    return FeedHandle{feed};
  }

  void stop_making() { session_.set_making_slices(false); }

  /// Call it after the restore. It takes and returns the values as run() does, but may leave a
  /// phase open.
  std::string begin_loop(const std::string& values, const std::string& digest, std::uint64_t end,
                         bool is_resumable) {
    return session_.wait_for([=, phases = phases_, keeping = keeping_] {
      keeping->feed.reset();
      keeping->values = values;
      keeping->digest = digest;
      if (state::StateAccess::begin_loop(keeping->state, end, is_resumable) == Status::failed)
        throw JobFailed{phases->updates.job().failure().value()};
      // A resumable loop that is skipped has finished the phase, and any other is about to.
      if (is_resumable && end > 0) phases->is_open = false;
      return keeping->values;
    });
  }

  void begin_body() {
    session_.call([&] { state::StateAccess::begin_body(keeping_->state); });
  }

  void leave_body() {
    session_.call([&] { state::StateAccess::leave_body(keeping_->state); });
  }

  /// Python has run the phases itself, so this run has none left.
  void note_the_end(std::uint64_t end) {
    session_.call([&] {
      if (keeping_->state.run(end, {}) == Status::failed)
        throw JobFailed{phases_->updates.job().failure().value()};
    });
  }

  std::uint64_t phase() const {
    return session_.look([&] { return keeping_->state.phase(); });
  }

 private:
  Session& session_;
  std::shared_ptr<Phases> phases_;
  Keeping* keeping_ = nullptr;
};

}  // namespace

void bind_state(py::module_& module) {
  py::class_<Resume>(module, "Resume")
      .def_static("never", &Resume::never)
      .def_static("at_least", &Resume::at_least)
      .def_static("any", &Resume::any);
  py::class_<Checkpoints, std::shared_ptr<Checkpoints>>(module, "Checkpoints")
      .def(py::init([](std::optional<int> copies, const std::string& directory,
                       bool may_start_afresh, const std::string& name, std::optional<Resume> resume,
                       const std::string& subfolder,
                       std::optional<std::chrono::milliseconds> commit_interval,
                       std::optional<std::chrono::milliseconds> notice_wait,
                       const ConveyorOptions& options) {
        return std::make_shared<Checkpoints>(CheckpointOptions{.copies = copies,
                                                               .directory = directory,
                                                               .may_start_afresh = may_start_afresh,
                                                               .conveyor = options,
                                                               .name = name,
                                                               .resume = resume,
                                                               .subfolder = subfolder,
                                                               .commit_interval = commit_interval,
                                                               .notice_wait = notice_wait});
      }))
      .def("set_weight", &Checkpoints::set_weight);
  const py::class_<ResumablePhase> opaque_phase{module, "ResumablePhase"};
  py::class_<FeedHandle>(module, "SliceFeed")
      .def("next_request", &FeedHandle::next_request)
      .def("give_values", &FeedHandle::give_values)
      .def("add", &FeedHandle::add)
      .def("end_slice", &FeedHandle::end_slice)
      .def("give_up", &FeedHandle::give_up);
  py::class_<StateHandle>(module, "State")
      .def(py::init<const std::shared_ptr<Checkpoints>&, const UpdatesHandle&>())
      .def("restore", &StateHandle::run<&State::restore>)
      .def("keep_new_containers", &StateHandle::run<&State::keep_new_containers>)
      .def("commit", &StateHandle::run<&State::commit>)
      .def("end_body", &StateHandle::run<&state::StateAccess::end_body>)
      .def("begin_loop", &StateHandle::begin_loop)
      .def("start_resumable", &StateHandle::start_resumable)
      .def("stop_making", &StateHandle::stop_making)
      .def("begin_body", &StateHandle::begin_body)
      .def("leave_body", &StateHandle::leave_body)
      .def("note_the_end", &StateHandle::note_the_end)
      .def("phase", &StateHandle::phase);
}

}  // namespace relay::python
