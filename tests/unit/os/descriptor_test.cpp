// Who owns a descriptor, who inherits it, and the error when there are none.
#include "os/descriptor.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "os/mapping.hpp"

namespace relay::os {
namespace {

bool is_memory(int number) {
  struct stat status {};
  return ::fstat(number, &status) == 0 && S_ISREG(status.st_mode);
}

TEST(Descriptor, ClosesWhenItsLastOwnerLetsGo) {
  Descriptor first = make_shared_memory(1);
  const int number = first.number();
  Descriptor second = std::move(first);
  first = Descriptor{};
  EXPECT_TRUE(is_memory(number));
  second = Descriptor{};
  EXPECT_EQ(::fcntl(number, F_GETFD), -1);
}

TEST(DescriptorDeathTest, AForkedChildLosesOnlyWhatIsWithheld) {
  Descriptor withheld = make_shared_memory(1);
  withheld.withhold_from_children();
  make_shared_memory(1).withhold_from_children();
  const Descriptor reusing_its_number = make_shared_memory(1);
  EXPECT_EXIT(::_exit(!is_memory(withheld.number()) && is_memory(reusing_its_number.number())),
              testing::ExitedWithCode(1), "");
  EXPECT_TRUE(is_memory(withheld.number()));
}

TEST(Descriptor, RunningOutSaysWhatFailedAndWhatToDo) {
  const auto fail = [] {
    errno = EMFILE;
    Descriptor::checked(-1, "open the door");
  };
  EXPECT_THAT(fail, testing::ThrowsMessage<Exhausted>(
                        testing::ContainsRegex("could not open the door.*ulimit -n")));
}

}  // namespace
}  // namespace relay::os
