#pragma once

#include <span>

#include "cluster/proxy/idle_graph.h"
#include "value/collection_cycle.h"
#include "value/value.h"

namespace alate {

/// Returns the graph of the unmarked objects that `exports` reach, without grant numbers. `cycle`
/// has deferred the pins of `exports`, and has traced all that the other roots reach, except for
/// `unmarked_roots`. What those reach is in use too.
IdleGraph build_idle_graph(CollectionCycle& cycle, std::span<const NodeObject* const> exports,
                           std::span<const Value> unmarked_roots);

}  // namespace alate
