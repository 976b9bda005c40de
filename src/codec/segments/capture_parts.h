#pragma once

#include <vector>

#include "codec/flat_graph.h"

namespace alate {

/// Freezes each large, self-contained structure below the closures of `graph` by itself, so that
/// its hash does not depend on the other captured variables. Returns the rest, with its words in
/// `storage`.
FlatGraph split_capture(const FlatGraph& graph, std::vector<Value>& storage);

}  // namespace alate
