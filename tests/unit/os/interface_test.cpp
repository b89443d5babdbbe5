// Choosing a network interface by name or by subnet.
#include "os/interface.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "relay/base/error.hpp"

namespace relay::os {
namespace {

std::string choose(const std::string& wanted) {
  const std::vector<Interface> available{{"eth0", *Address::parse("192.168.7.9", 0)},
                                         {"ib0", *Address::parse("10.1.130.4", 0)},
                                         {"ib0", *Address::parse("fd00:1::4", 0)}};
  std::string ips;
  for (const Interface& match : match_interfaces(wanted, available))
    ips += (ips.empty() ? "" : " ") + match.address.ip();
  return ips;
}

TEST(Interface, IsChosenByName) {
  EXPECT_EQ(choose("ib0"), "10.1.130.4");
  EXPECT_THROW(choose("ib"), MisuseError);
}

TEST(Interface, IsChosenBySubnetToTheBit) {
  EXPECT_EQ(choose("10.1.128.0/17"), "10.1.130.4");
  EXPECT_THROW(choose("10.1.0.0/17"), MisuseError);
  EXPECT_EQ(choose("10.1.130.4/32"), "10.1.130.4");
  EXPECT_EQ(choose("::/0"), "fd00:1::4");
  EXPECT_THROW(choose("fd00:2::/32"), MisuseError);
}

TEST(Interface, TheFirstAlternativeThatExistsWins) {
  EXPECT_EQ(choose("ib1,10.0.0.0/8,eth0"), "10.1.130.4");
}

TEST(Interface, SeveralAreTakenOnlyIfAllExist) {
  EXPECT_EQ(choose("ib0+192.168.0.0/16,eth0"), "10.1.130.4 192.168.7.9");
  EXPECT_EQ(choose("ib0+ib1,eth0"), "192.168.7.9");
  EXPECT_THROW(choose("ib0+ib1"), MisuseError);
}

TEST(Interface, AProcessTakesThoseOfItsDomainInTurnOrElseAll) {
  namespace fs = std::filesystem;
  const fs::path sysfs = testing::TempDir() + "relay-sysfs-" + std::to_string(::getpid());
  std::vector<Interface> all;
  // Each domain has the core of its own number. The second has two interfaces, and the third none.
  for (const std::string number : {"0", "1", "2"}) {
    all.push_back({"ib" + number, *Address::parse("10.0.0." + number, 0)});
    const fs::path device = sysfs / "class/net" / all.back().name / "device";
    fs::create_directories(device);
    std::ofstream{device / "numa_node"} << (number == "0" ? "0\n" : "1\n");
    fs::create_directories(sysfs / "devices/system/node" / ("node" + number) / ("cpu" + number));
  }
  const auto dealt = [&](const std::vector<int>& cores) {
    std::string numbers;
    for (int turn = 0; turn < 4; ++turn)
      numbers += deal_interface(all, turn, cores, sysfs).ip().back();
    return numbers;
  };
  EXPECT_EQ(dealt({0}), "0000");
  EXPECT_EQ(dealt({1}), "1212");
  EXPECT_EQ(dealt({2}), "0120");
  EXPECT_EQ(dealt({0, 1}), "0120");
  fs::remove_all(sysfs);
}

TEST(Interface, AMissingOneIsAnErrorThatListsTheOthers) {
  EXPECT_THAT([] { choose("ib1"); }, testing::ThrowsMessage<MisuseError>(testing::HasSubstr(
                                         "eth0 (192.168.7.9), ib0 (10.1.130.4)")));
}

TEST(Interface, AMalformedSubnetIsAnError) {
  for (const char* const subnet :
       {"10.1.0.0/33", "10.1.0.0/", "10.1/16", "10.1.0.0/8x", "::/129"}) {
    EXPECT_THAT([&] { choose(subnet); },
                testing::ThrowsMessage<MisuseError>(testing::HasSubstr("a subnet looks like")));
  }
}

}  // namespace
}  // namespace relay::os
