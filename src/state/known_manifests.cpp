#include "state/known_manifests.hpp"

#include <algorithm>
#include <cstdint>
#include <vector>

namespace relay::state {
namespace {

struct ManifestId {
  std::uint64_t lineage = 0;
  std::uint64_t serial = 0;
  /// A first state may have the serial of a directory's commit.
  std::uint64_t is_first_state = 0;

  bool operator==(const ManifestId&) const = default;
};

void for_each_manifest(std::span<Inventory> inventories, const auto& visit) {
  for (Inventory& held : inventories) {
    visit(ManifestId{held.lineage, held.first_state.serial, 1}, held.first_state);
    for (Inventory::Commit& commit : held.commits) {
      visit(ManifestId{held.lineage, commit.manifest.serial, 0}, commit.manifest);
    }
  }
}

}  // namespace

void leave_out_known_manifests(Exchange& exchange, std::span<Inventory> own) {
  std::vector<ManifestId> ids;
  for_each_manifest(own, [&](const ManifestId& id, const Manifest&) { ids.push_back(id); });
  const Bytes encoded = detail::encode(ids);

  std::vector<ManifestId> known;
  exchange.begin(Exchange::small_cell_bytes,
                 [&](Rank /*from*/, std::uint64_t /*tag*/, const Bytes& bytes) {
                   known = detail::decode<std::vector<ManifestId>>(bytes);
                 });
  const Rank next = exchange.job().rank() + 1;
  if (next < exchange.job().size()) exchange.send({next, 0, encoded});
  exchange.finish();

  for_each_manifest(own, [&](const ManifestId& id, Manifest& manifest) {
    if (std::ranges::count(known, id) > 0) manifest = Manifest{.serial = id.serial};
  });
}

}  // namespace relay::state
