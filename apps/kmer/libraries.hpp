// Lets relay-kmer use the names of the libraries in libs/ as its own.
#pragma once

namespace relay::crew {}
namespace relay::paths {}
namespace relay::reads {}

namespace kmer {

// NOLINTBEGIN(google-build-using-namespace)
using namespace relay::crew;
using namespace relay::paths;
using namespace relay::reads;
// NOLINTEND(google-build-using-namespace)

}  // namespace kmer
