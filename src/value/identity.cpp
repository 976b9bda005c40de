#include "value/identity.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>
#include <random>

#include "base/mix_bits.h"
#include "value/error.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr size_t kMaxOriginCount = size_t{1} << 24;

/// An origin is a GlobalId whose serial holds only the high half. Entries are never removed.
struct OriginTable {
  OriginTable() {
    std::random_device device;
    origins[0].node = std::uniform_int_distribution<NodeId>(1)(device);
    indexes.emplace(origins[0], 0);
  }

  GlobalId* origins =
      static_cast<GlobalId*>(reserve_address_space(kMaxOriginCount * sizeof(GlobalId)));
  std::mutex mutex;
  boost::unordered_flat_map<GlobalId, uint32_t> indexes;
  /// A direct-mapped cache of `indexes` that needs no lock. The part in use grows with the table,
  /// because each page that it spans is a TLB miss for a node that has just woken.
  std::atomic<size_t> cache_mask = 255;
  std::array<std::atomic<uint32_t>, 1 << 14> cache{};
};

OriginTable& get_origin_table() {
  static auto* table = new OriginTable;
  return *table;
}

[[gnu::constructor(101)]] void initialize_origins() {
  identity_detail::origins = get_origin_table().origins;
}

std::atomic<Value>& get_name_variable() {
  static std::atomic<Value> name = intern_permanent_symbol("local");
  return name;
}

}  // namespace

const GlobalId* identity_detail::origins = nullptr;

uint64_t identity_detail::intern_origin(GlobalId origin) {
  OriginTable& table = get_origin_table();
  // The ids of one machine's nodes differ only in their low bits.
  std::atomic<uint32_t>& cached_index =
      table.cache[(hash_value(origin) * kGoldenRatio >> 48) &
                  table.cache_mask.load(std::memory_order_relaxed)];
  uint32_t index = cached_index.load(std::memory_order_acquire);
  if (table.origins[index] == origin) return index;

  const std::lock_guard lock(table.mutex);
  if (const auto entry = table.indexes.find(origin); entry != table.indexes.end()) {
    index = entry->second;
  } else if (table.indexes.size() < kMaxOriginCount) {
    index = table.indexes.size();
    table.origins[index] = origin;
    table.indexes.emplace(origin, index);
    table.cache_mask = std::clamp<size_t>(std::bit_ceil(8 * index), 256, table.cache.size()) - 1;
  } else {
    throw SchemeError(ErrorKind::kLimit, "this node has seen 2^24 pid origins; restart it");
  }
  cached_index.store(index, std::memory_order_release);
  return index;
}

NodeId get_local_node_id() { return get_origin_table().origins[0].node; }

void set_local_node_id(NodeId node) {
  OriginTable& table = get_origin_table();
  table.indexes.erase(table.origins[0]);
  table.origins[0].node = node;
  table.indexes.emplace(table.origins[0], 0);
}

Value get_local_node_name() { return get_name_variable(); }

void set_local_node_name(std::string_view name) {
  get_name_variable() = intern_permanent_symbol(name);
}

GlobalId generate_global_id() {
  // Each thread takes serials in blocks, so that workers do not contend for the counter.
  constexpr uint64_t kBlockSize = 1024;
  static std::atomic<uint64_t> next_block = 0;
  thread_local uint64_t next_serial = 0;
  if (next_serial % kBlockSize == 0) next_serial = next_block.fetch_add(kBlockSize) + 1;
  return {get_local_node_id(), next_serial++};
}

}  // namespace alate
