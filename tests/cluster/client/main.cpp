// cluster-client runs one scenario in every process of a job:
//
//   relay run -n 8 --emulate-nodes 4 cluster-client Delivery.UnpulledItemComesAgain
//
// A scenario is a GoogleTest test that joins the job itself.
#include <gtest/gtest.h>

#include <cstdlib>
#include <iostream>
#include <sstream>

namespace {

/// Prints failures only, each with the rank that met it.
class FailurePrinter : public testing::EmptyTestEventListener {
  void OnTestPartResult(const testing::TestPartResult& result) override {
    if (!result.failed()) return;
    const char* const rank = std::getenv("RELAY_RANK");
    std::ostringstream text;
    text << "rank " << (rank == nullptr ? "0" : rank) << ": " << result;
    std::cerr << text.str();
  }
};

}  // namespace

int main(int argc, char** argv) {
  testing::InitGoogleTest(&argc, argv);
  GTEST_FLAG_SET(filter, argc == 2 ? argv[1] : "");
  testing::UnitTest& tests = *testing::UnitTest::GetInstance();
  delete tests.listeners().Release(tests.listeners().default_result_printer());
  tests.listeners().Append(new FailurePrinter);

  const int status = RUN_ALL_TESTS();
  if (tests.test_to_run_count() == 1) return status;
  std::cerr << "Name exactly one scenario of tests/cluster/client/, as Suite.Test.\n";
  return EXIT_FAILURE;
}
