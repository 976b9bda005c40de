#pragma once

#include <fmt/format.h>

#include <charconv>
#include <string>
#include <string_view>

#include "cluster/catalog/catalog_status.h"

namespace alate {

// The catalog's records about data directories. Each value is the store's machine label.

/// Every store that has ever joined the cluster.
inline constexpr std::string_view kStorePrefix = "cluster/stores/";
/// The stores whose files and vote must move away, and that get none again.
inline constexpr std::string_view kDecommissionedPrefix = "cluster/decommissioned/";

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
