#include "objects/cell_registry.h"

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "data/hashing.h"

namespace alate {
namespace {

struct Shard {
  std::mutex mutex;
  /// A new proxy may precede the destruction of the previous one.
  boost::unordered_flat_map<uint64_t, size_t> object_counts;
};

Shard& get_shard(uint64_t cell_hash) {
  static auto* shards = new std::array<Shard, 64>;
  return (*shards)[(cell_hash >> 32) % shards->size()];
}

}  // namespace

uint64_t hash_cell_id(GlobalId id) { return fold_multiply(hash_value(id)) | 1; }

bool is_cell_registered(uint64_t cell_hash) {
  Shard& shard = get_shard(cell_hash);
  const std::lock_guard lock(shard.mutex);
  return shard.object_counts.contains(cell_hash);
}

CellRegistration::CellRegistration(GlobalId id) : cell_hash_(hash_cell_id(id)) {
  Shard& shard = get_shard(cell_hash_);
  const std::lock_guard lock(shard.mutex);
  ++shard.object_counts[cell_hash_];
}

CellRegistration::~CellRegistration() {
  Shard& shard = get_shard(cell_hash_);
  const std::lock_guard lock(shard.mutex);
  auto& counts = shard.object_counts;
  if (--counts[cell_hash_] == 0) counts.erase(cell_hash_);
  if (counts.bucket_count() > 256 + 8 * counts.size()) counts.rehash(0);
}

}  // namespace alate
