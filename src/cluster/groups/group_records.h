#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "cluster/catalog/catalog.h"
#include "cluster/catalog/catalog_status.h"

// The catalog's records about process groups. A host is a node that has, or may have, members.
//
//   group/GROUP/NODE        The node may have members of the group. The value is its name.
//   group-index/NODE/GROUP  The same, by node. The value is empty.
//   group-host/STORE/NODE   A HostRecord. Every transaction on the node's keys compares its
//                           revision and replaces it, so those transactions have one order.

namespace alate {

/// The first 128 bits of the SHA-256 digest of a group's name.
using GroupId = std::array<uint64_t, 2>;

GroupId compute_group_id(std::string_view name);

inline constexpr std::string_view kHostRecordPrefix = "group-host/";
/// Each group takes two writes, and the HostRecord one.
inline constexpr size_t kMaxGroupsPerTransaction = (kMaxTransactionKeyCount - 1) / 2;

struct HostRecord {
  /// The number of the node's transaction that wrote this, or zero once another node has begun to
  /// delete its keys.
  uint64_t transaction_number = 0;
  /// Equal for the nodes of a store that were started together.
  uint64_t run_id = 0;
  ClusterId cluster_id = 0;  ///< Zero if the node did not know it yet.
  bool is_client = false;
  std::string name;
  std::string machine;

  Bytes encode() const;
  /// Returns nothing if `bytes` is malformed.
  static std::optional<HostRecord> decode(ByteView bytes);
};

std::string make_group_prefix(GroupId group);
std::string make_index_prefix(NodeId node);
std::string make_host_prefix(StoreId store);
std::string make_host_key(StoreId store, NodeId node);

/// The node of a key under make_group_prefix() or kHostRecordPrefix.
NodeId parse_node_id(std::string_view key);
/// The group of a key under make_index_prefix().
GroupId parse_group_id(std::string_view index_key);

/// Appends the writes that record the node `node_name` as a host of `group`. Without `node_name`
/// they delete that record.
void append_group_writes(CatalogTransaction& transaction, GroupId group, NodeId node,
                         const std::optional<std::string>& node_name);

}  // namespace alate
