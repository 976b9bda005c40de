#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

#include "base/mix_bits.h"

namespace alate {

/// One incarnation of a node: random at each start, and never zero.
using NodeId = uint64_t;
inline constexpr NodeId kNoNode = 0;

/// The cluster-wide identity of a process, ref or exported object. Serials are never reused.
struct GlobalId {
  NodeId node = kNoNode;
  uint64_t serial = 0;

  friend auto operator<=>(const GlobalId&, const GlobalId&) = default;  // NOLINT(*-use-nullptr)
  friend size_t hash_value(const GlobalId& id) { return id.node ^ id.serial * kGoldenRatio; }
};

}  // namespace alate
