// Reads a file again and again, and has the system refuse each descriptor or allocation in turn. It
// prints how each try ended, and ends once there is none left to refuse.
//
//   refused-reader KIND once|lasting FILE [REFERENCE]
//
// For descriptors it uses ReadSlices in a job of one. That takes too long for each allocation, so
// for those it calls what ReadSlices does.
#include <sys/wait.h>
#include <unistd.h>

#include <functional>
#include <iostream>
#include <relay/read_slices.hpp>
#include <string>
#include <vector>

#include "os/lack.hpp"
#include "reads/share_parser.hpp"
#include "reads/survey.hpp"
#include "refuser.hpp"

namespace {

namespace reads = relay::reads;

constexpr int nothing_was_refused = 3;

struct Digest final : reads::LetterSink {
  void add_letters(std::string_view letters) override {
    for (const char letter : letters) sum = 31 * sum + letter;
  }

  std::uint64_t sum = 0;
};

void read_in_a_job(const relay::Job& job, const std::string& path, const std::string& reference,
                   Digest& digest) {
  relay::ReadSlices slices{{path}, {.reference = reference, .slice_bytes = 1000}};
  if (slices.open(job) == relay::Status::failed) throw relay::Error{job.failure()->message};
  digest.sum = slices.fingerprint();
  for (std::uint64_t slice = 0; slice < slices.slices(); ++slice)
    slices.for_each_read(slice, [&](const relay::Read& read) { digest.add_letters(read.bases); });
}

/// Of a large file, only the second third.
void read_alone(const std::string& path, const std::string& reference, Digest& digest) {
  relay::crew::Attendant nobody;
  const reads::InputFile input = reads::find_input(path, {reference}, true);
  reads::Share share{input};
  if (input.bytes > reads::min_range_bytes)
    share =
        reads::survey_range(nobody, {input, input.bytes / 3, 2 * input.bytes / 3}).value().share;
  parse_share(nobody, share, digest);
}

int run_one_try(long nth, const std::vector<std::string>& words) {
  std::optional<relay::Job> job;
  if (words[0] == "descriptor") job = relay::Job::join({.may_run_alone = true});
  const std::string reference = words.size() > 3 ? words[3] : "";
  try {
    Digest digest;
    refuse(words[0].c_str(), nth, words[1] == "lasting");
    job ? read_in_a_job(*job, words[2], reference, digest)
        : read_alone(words[2], reference, digest);
    refuse("", 0, false);
    std::cout << "read " << digest.sum << std::endl;
  } catch (const std::exception& error) {
    refuse("", 0, false);
    std::cout << (relay::os::lack_behind(error) != nullptr ? "lacks: " : "threw: ") << error.what()
              << std::endl;
  }
  return has_refused() ? 0 : nothing_was_refused;
}

}  // namespace

int main(int argc, char** argv) {
  for (long nth = 1;; ++nth) {
    if (::fork() == 0) ::_exit(run_one_try(nth, {argv + 1, argv + argc}));
    int status = 0;
    ::wait(&status);
    if (WIFSIGNALED(status)) std::cout << "died of signal " << WTERMSIG(status) << std::endl;
    if (WIFEXITED(status) && WEXITSTATUS(status) == nothing_was_refused) return 0;
  }
}
