// encryption-subject PHASES [GATE] sends and commits notes that are easy to find, and checks them.
// Before its second phase it says "waiting", until the file GATE is there.
#include <fmt/format.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <relay/relay.hpp>
#include <string>
#include <thread>

namespace {

using Note = std::array<char, 32>;

constexpr std::uint64_t notes_in_a_phase = 6000;

Note note_for(std::uint64_t key) {
  Note note{};
  fmt::format_to_n(note.data(), note.size(), "PATIENT-{:016x}", key * 0x9e3779b97f4a7c15);
  return note;
}

void wait_at(const char* gate, relay::Updates& updates) {
  fmt::print("waiting\n");
  static_cast<void>(std::fflush(stdout));
  while (!std::filesystem::exists(gate) && !updates.failure()) {
    updates.begin_and_serve();
    std::this_thread::sleep_for(std::chrono::milliseconds{5});
  }
}

relay::Status attempt(relay::Job& job, relay::Checkpoints& checkpoints, std::uint64_t phases,
                      const char* gate) {
  relay::Updates updates{job};
  relay::KeyedLists<std::uint64_t, Note> notes{updates};
  relay::State state{checkpoints, updates};
  const relay::Status status = state.run(phases, [&](std::uint64_t phase) {
    if (gate != nullptr && phase == 1) wait_at(gate, updates);
    for (std::uint64_t index = job.rank(); index < notes_in_a_phase; index += job.size()) {
      const std::uint64_t key = phase * notes_in_a_phase + index;
      notes.append(key, note_for(key));
    }
  });
  if (status != relay::Status::done) return status;
  std::uint64_t right = 0;
  notes.local().for_each_list([&](std::uint64_t key, std::span<const Note> list) {
    right += list.size() == 1 && list[0] == note_for(key) ? 1 : 0;
  });
  fmt::print("right {} of {}\n", right, notes.local().size());
  return status;
}

}  // namespace

int main(int count, char** arguments) try {
  auto job = relay::Job::join();
  relay::Checkpoints checkpoints;
  const auto failure = job.run_with_recovery([&](relay::Job& current) {
    return attempt(current, checkpoints, std::stoul(arguments[1]),
                   count > 2 ? arguments[2] : nullptr);
  });
  if (!failure || failure->reason == relay::Reason::excluded) return 0;
  fmt::print(stderr, "failed: {}\n", failure->message);
  return 1;
} catch (const std::exception& error) {
  static_cast<void>(std::fputs(error.what(), stderr));
  return 1;
}
