#pragma once

#include "base/ids.h"

// The *hash* of a shared cell is an odd number that stands for its id on every node. Its high bits
// depend only on the home, so a node that has only the hash can find whom to ask about the cell.

namespace alate {

constexpr uint64_t hash_cell_id(GlobalId id) { return (mix_bits(id.node) ^ id.serial) << 1 | 1; }

/// Returns the serial that the cell has if its home is `node`. For any other node the result is
/// uniformly distributed below 2^63.
constexpr uint64_t decode_cell_serial(uint64_t cell_hash, NodeId node) {
  return (cell_hash ^ hash_cell_id({node, 0})) >> 1;
}

/// The same for the first 2^40 serials of a node. Different nodes may have one tag.
constexpr uint32_t get_cell_home_tag(uint64_t cell_hash) { return cell_hash >> 41; }
constexpr uint32_t get_node_home_tag(NodeId node) {
  return get_cell_home_tag(hash_cell_id({node, 0}));
}

}  // namespace alate
