// What a process learns from the variables of Slurm and of MPI's launchers.
#include "bootstrap/launch.hpp"

#include <gmock/gmock.h>

#include "../os/scoped_variable.hpp"
#include "relay/base/error.hpp"

namespace relay::bootstrap {
namespace {

struct InASlurmStep : testing::Test {
  const ScopedVariable job{"SLURM_JOB_ID", "12"};
  const ScopedVariable step{"SLURM_STEP_ID", "0"};
  const ScopedVariable rank{"SLURM_PROCID", "1"};
  const ScopedVariable size{"SLURM_STEP_NUM_TASKS", "2"};
};

TEST_F(InASlurmStep, EachStepHasItsOwnName) {
  const std::string first = Launch::from_environment()->step.name;
  const ScopedVariable next{"SLURM_STEP_ID", "1"};
  EXPECT_NE(Launch::from_environment()->step.name, first);
}

TEST_F(InASlurmStep, AnotherLauncherThatDisagreesIsRefusedUntilTheUserChooses) {
  const ScopedVariable mpi_rank{"OMPI_COMM_WORLD_RANK", "5"};
  const ScopedVariable mpi_size{"OMPI_COMM_WORLD_SIZE", "8"};
  const ScopedVariable mpi_name{"PMIX_NAMESPACE", "77"};
  EXPECT_THAT(Launch::from_environment,
              testing::ThrowsMessage<MisuseError>(testing::HasSubstr("RELAY_LAUNCHER")));
  {
    const ScopedVariable choice{"RELAY_LAUNCHER", "openmpi"};
    EXPECT_EQ(Launch::from_environment()->rank, 5);
  }
  const ScopedVariable choice{"RELAY_LAUNCHER", "slurm"};
  EXPECT_EQ(Launch::from_environment()->rank, 1);
}

TEST_F(InASlurmStep, ANameIsAddedToThatOfTheStep) {
  const ScopedVariable name{"RELAY_JOB_NAME", "run-7"};
  const std::string first = Launch::from_environment()->step.name;
  const ScopedVariable next{"SLURM_STEP_ID", "1"};
  EXPECT_NE(Launch::from_environment()->step.name, first);
}

TEST_F(InASlurmStep, TheVariablesOfPalsThatSlurmSetsOnACrayDoNoHarm) {
  const ScopedVariable pals_rank{"PALS_RANKID", "1"};
  const ScopedVariable pals_name{"PALS_APID", "51539607552"};
  EXPECT_EQ(Launch::from_environment()->size, 2);
}

TEST_F(InASlurmStep, TheUserMayHaveAJobOfOne) {
  const ScopedVariable choice{"RELAY_LAUNCHER", "none"};
  EXPECT_FALSE(Launch::from_environment());
}

TEST_F(InASlurmStep, ARankBeyondTheSizeIsAnError) {
  const ScopedVariable beyond{"SLURM_PROCID", "2"};
  EXPECT_THROW(Launch::from_environment(), MisuseError);
}

TEST(Launch, AJobThatCannotBeToldFromOthersNeedsAName) {
  const ScopedVariable sign{"MPI_LOCALNRANKS", "2"};
  const ScopedVariable rank{"PMI_RANK", "0"};
  const ScopedVariable size{"PMI_SIZE", "2"};
  EXPECT_THROW(Launch::from_environment(), MisuseError);
  const ScopedVariable name{"RELAY_JOB_NAME", "run-7"};
  EXPECT_EQ(Launch::from_environment()->size, 2);
}

TEST(Launch, ARankOfAnUnknownLauncherIsNoJobOfOneUnlessTheUserSaysSo) {
  const auto is_refused =
      testing::ThrowsMessage<MisuseError>(testing::HasSubstr("RELAY_LAUNCHER=none"));
  {
    const ScopedVariable id{"PMI_ID", "1"};
    EXPECT_THAT(Launch::from_environment, is_refused);
  }
  const ScopedVariable rank{"RANK", "0"};
  const ScopedVariable size{"WORLD_SIZE", "4"};
  EXPECT_THAT(Launch::from_environment, is_refused);
  EXPECT_THROW(refuse_to_be_one_of_many(""), MisuseError);

  const ScopedVariable task{"SLURM_PROCID", "0"};
  const ScopedVariable tasks{"SLURM_STEP_NUM_TASKS", "1"};
  EXPECT_THAT(Launch::from_environment, is_refused);
  const ScopedVariable choice{"RELAY_LAUNCHER", "none"};
  EXPECT_FALSE(Launch::from_environment());
}

TEST(Launch, TheRankThatALoneMpiInitSetsShowsNoLauncher) {
  const ScopedVariable rank{"PMIX_RANK", "0"};
  EXPECT_FALSE(Launch::from_environment());
  const ScopedVariable other{"PMIX_RANK", "1"};
  EXPECT_THROW(Launch::from_environment(), MisuseError);
}

TEST(Launch, ARankWithoutASizeOrInAWorldOfOneShowsNoLauncher) {
  const ScopedVariable rank{"RANK", "species"};
  EXPECT_FALSE(Launch::from_environment());
  const ScopedVariable size{"WORLD_SIZE", "1"};
  EXPECT_FALSE(Launch::from_environment());
}

}  // namespace
}  // namespace relay::bootstrap
