#include "cluster/groups/group_records.h"

#include <bit>

#include "base/content_hash.h"
#include "cluster/catalog/store_registry.h"

namespace alate {
namespace {

constexpr size_t kIdDigitCount = 16;

std::string format_group_id(GroupId group) { return format_id(group[0]) + format_id(group[1]); }

}  // namespace

GroupId compute_group_id(std::string_view name) {
  return std::bit_cast<std::array<GroupId, 2>>(compute_content_hash(name))[0];
}

Bytes HostRecord::encode() const {
  Bytes bytes = encode_fields(transaction_number, run_id, cluster_id, is_client);
  ByteWriter writer(bytes);
  writer.write_bytes(name);
  writer.write_bytes(machine);
  return bytes;
}

std::optional<HostRecord> HostRecord::decode(ByteView bytes) try {
  ByteReader reader(bytes);
  return HostRecord{reader.read_fixed<uint64_t>(),    reader.read_fixed<uint64_t>(),
                    reader.read_fixed<ClusterId>(),   reader.read_byte() != 0,
                    std::string(reader.read_bytes()), std::string(reader.read_bytes())};
} catch (const DecodeError&) {
  return std::nullopt;
}

std::string make_group_prefix(GroupId group) { return "group/" + format_group_id(group) + "/"; }

std::string make_index_prefix(NodeId node) { return "group-index/" + format_id(node) + "/"; }

std::string make_host_prefix(StoreId store) {
  return make_store_key(kHostRecordPrefix, store) + "/";
}

std::string make_host_key(StoreId store, NodeId node) {
  return make_host_prefix(store) + format_id(node);
}

NodeId parse_node_id(std::string_view key) { return parse_store_key(key); }

GroupId parse_group_id(std::string_view index_key) {
  if (index_key.size() < 2 * kIdDigitCount) return {};
  const std::string_view digits = index_key.substr(index_key.size() - 2 * kIdDigitCount);
  return {parse_store_key(digits.substr(0, kIdDigitCount)),
          parse_store_key(digits.substr(kIdDigitCount))};
}

void append_group_writes(CatalogTransaction& transaction, GroupId group, NodeId node,
                         const std::optional<std::string>& node_name) {
  transaction.writes.push_back({make_group_prefix(group) + format_id(node), node_name});
  transaction.writes.push_back({make_index_prefix(node) + format_group_id(group),
                                node_name ? std::optional(Bytes()) : std::nullopt});
}

}  // namespace alate
