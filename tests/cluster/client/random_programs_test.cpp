// Random programs give the results of a plain serial model. To try other seeds:
//
//   export FIRST_SEED=5000 SEEDS=1000
//   relay run -n 5 --emulate-nodes 2 cluster-client RandomPrograms.AgreeWithTheModel
#include <gmock/gmock.h>

#include <cstdlib>
#include <filesystem>
#include <string>

#include "program_run.hpp"
#include "updates_fixture.hpp"

namespace cluster::random_program {
namespace {

Word setting(const char* name, Word otherwise) {
  const char* const text = std::getenv(name);
  return text == nullptr ? otherwise : std::stoull(text);
}

class RandomPrograms : public UpdatesScenario {
 protected:
  std::vector<std::string> findings_of(Word seed, PlantedError planted = PlantedError::none) {
    const Program program{seed, job.size()};
    // With a disk, such a program would never meet `overflow`.
    const bool lacks_disk = program.has_little_overflow_memory();
    ::setenv("TMPDIR", lacks_disk ? "/nonexistent" : scratch_folder_.c_str(), /*overwrite=*/1);
    std::vector<std::string> findings = random_program::Run{job, program, planted}.run();
    if (job.failure()) job = job.regroup();
    return findings;
  }

  /// Whether it is true in any process.
  bool anywhere(bool is_true) {
    relay::Updates fresh{job};
    relay::Array<Word> counts{fresh, ranks};
    for (Word rank = 0; is_true && rank < ranks; ++rank) counts.add(rank, 1);
    EXPECT_EQ(fresh.finish(), relay::Status::done);
    return counts.local().values()[0] > 0;
  }

 private:
  std::string scratch_folder_ = std::filesystem::temp_directory_path();
};

TEST_F(RandomPrograms, AgreeWithTheModel) {
  const Word first = setting("FIRST_SEED", 1);
  const Word end = first + setting("SEEDS", 40);
  for (Word seed = first; seed < end; ++seed) {
    EXPECT_THAT(findings_of(seed), testing::IsEmpty()) << "with seed " << seed;
  }
}

TEST_F(RandomPrograms, APlantedErrorIsFound) {
  // A program in which a combiner of rank 0 lets go of an update, and no phase fails.
  constexpr Word seed = 1;
  EXPECT_FALSE(anywhere(!findings_of(seed).empty()));
  EXPECT_TRUE(anywhere(!findings_of(seed, PlantedError::loses_an_update).empty()));
  EXPECT_TRUE(anywhere(!findings_of(seed, PlantedError::repeats_an_update).empty()));
}

}  // namespace
}  // namespace cluster::random_program
