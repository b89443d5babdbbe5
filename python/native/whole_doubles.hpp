// Combines records that have doubles, with the widest vectors that suit them and the processor.
#pragma once

#include <cstddef>

#include "field_operations.hpp"

namespace relay::python {

FieldPlan::Combine combiner_of_doubles(std::size_t record_bytes);

}  // namespace relay::python
