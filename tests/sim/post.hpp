// A process's place in one generation, which all its parts are given.
#pragma once

#include "cohort.hpp"

namespace relay::sim {

struct Post {
  Stage& stage;
  Body& body;
  Cohort& cohort;
  Rank rank;
  Ledger& ledger;

  MemberRecord& record() const { return cohort.records[rank]; }
};

}  // namespace relay::sim
