#pragma once

#include <string_view>

#include "base/ids.h"
#include "value/value.h"

// Pids and refs are immediates, so `eq?` works on them and they never allocate. Above the tag byte
// are a 24-bit index into this node's table of origins, (NodeId, serial >> 32), and then the low 32
// bits of the serial. Origin 0 is (this node, 0). Every function here is thread-safe.

namespace alate {

/// The incarnation of this OS process, chosen at random on first use.
NodeId get_local_node_id();
/// Only before any other thread uses a pid or ref.
void set_local_node_id(NodeId node);

/// The symbol that `error-node` gives for errors raised here; `local` until it is set.
Value get_local_node_name();
void set_local_node_name(std::string_view name);

/// Returns an id on this node that has not been returned before. Not for pids.
GlobalId generate_global_id();

namespace identity_detail {

/// The table of origins. Set before any ordinary static initializer runs.
extern const GlobalId* origins;
uint64_t intern_origin(GlobalId origin);

inline Value make_identity(GlobalId id, uint8_t tag) {
  const GlobalId origin{id.node, id.serial >> 32};
  return Value::from_bits(id.serial << 32 |
                          (origin == origins[0] ? 0 : intern_origin(origin)) << 8 | tag);
}

}  // namespace identity_detail

/// Both throw a limit error if the table has 2^24 origins.
inline Value make_pid(GlobalId id) { return identity_detail::make_identity(id, Value::kPidTag); }
inline Value make_ref(GlobalId id) { return identity_detail::make_identity(id, Value::kRefTag); }

/// `value` must be a pid or a ref.
inline GlobalId get_global_id(Value value) {
  const GlobalId& origin = identity_detail::origins[value.get_bits() >> 8 & 0xFFFFFF];
  return {origin.node, origin.serial << 32 | value.get_bits() >> 32};
}

}  // namespace alate
