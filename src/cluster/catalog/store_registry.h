#pragma once

#include <fmt/format.h>

#include <charconv>
#include <string>
#include <string_view>

#include "cluster/catalog/catalog_status.h"
#include "cluster/wire_format.h"

namespace alate {

// The catalog's records about data directories.

/// Every store that has ever joined the cluster. Each value is a CapacityRecord.
inline constexpr std::string_view kCapacityPrefix = "capacity/";
/// The stores whose files and vote must move away, and that get none again. Each value is the
/// store's machine label.
inline constexpr std::string_view kDecommissionedPrefix = "cluster/decommissioned/";
/// The decommissioned stores whose move `alate decommission` has reported as complete. Each value
/// is empty.
inline constexpr std::string_view kRemovedPrefix = "cluster/removed/";

struct CapacityRecord {
  uint64_t free_bytes = 0;
  uint64_t total_bytes = 0;  ///< `free_bytes`, and the replicas that the store had at that time.
  std::string machine;

  Bytes encode() const { return encode_fields(free_bytes, total_bytes) + machine; }
  static CapacityRecord decode(ByteView bytes) {
    if (bytes.size() < 2 * sizeof(uint64_t)) return {};
    ByteReader reader(bytes);
    return {reader.read_fixed<uint64_t>(), reader.read_fixed<uint64_t>(),
            std::string(reader.get_remaining())};
  }
};

/// For a StoreId or a ClusterId.
inline std::string format_id(uint64_t id) { return fmt::format("{:016x}", id); }

inline std::string make_store_key(std::string_view prefix, StoreId store_id) {
  return std::string(prefix) + format_id(store_id);
}

/// The inverse of make_store_key(), for any prefix.
inline StoreId parse_store_key(std::string_view key) {
  StoreId store_id = 0;
  std::from_chars(key.data() + (key.rfind('/') + 1), key.data() + key.size(), store_id, 16);
  return store_id;
}

}  // namespace alate
