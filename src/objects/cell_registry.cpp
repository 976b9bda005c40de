#include "objects/cell_registry.h"

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "value/identity.h"

namespace alate {
namespace {

struct Shard {
  std::mutex mutex;
  /// A new proxy may precede the destruction of the previous one.
  boost::unordered_flat_map<uint64_t, size_t> object_counts;
  /// Exceeds the serial of each cell of this node that has been in this shard.
  uint64_t local_serial_limit = 0;
};

Shard& get_shard(uint64_t cell_hash) {
  static auto* shards = new std::array<Shard, 64>;
  return (*shards)[mix_bits(cell_hash) % shards->size()];
}

uint64_t add_registration(GlobalId id) {
  const uint64_t cell_hash = hash_cell_id(id);
  Shard& shard = get_shard(cell_hash);
  const std::lock_guard lock(shard.mutex);
  ++shard.object_counts[cell_hash];
  if (id.node == get_local_node_id())
    shard.local_serial_limit = std::max(shard.local_serial_limit, id.serial + 1);
  return cell_hash;
}

}  // namespace

bool is_cell_registered(uint64_t cell_hash) {
  Shard& shard = get_shard(cell_hash);
  const std::lock_guard lock(shard.mutex);
  return shard.object_counts.contains(cell_hash);
}

bool is_cell_collected(uint64_t cell_hash) {
  Shard& shard = get_shard(cell_hash);
  const std::lock_guard lock(shard.mutex);
  return decode_cell_serial(cell_hash, get_local_node_id()) < shard.local_serial_limit &&
         !shard.object_counts.contains(cell_hash);
}

void register_moved_cell(GlobalId id) { add_registration(id); }

CellRegistration::CellRegistration(GlobalId id) : cell_hash_(add_registration(id)) {}

CellRegistration::~CellRegistration() {
  Shard& shard = get_shard(cell_hash_);
  const std::lock_guard lock(shard.mutex);
  auto& counts = shard.object_counts;
  if (--counts[cell_hash_] == 0) counts.erase(cell_hash_);
  if (counts.bucket_count() > 256 + 8 * counts.size()) counts.rehash(0);
}

}  // namespace alate
