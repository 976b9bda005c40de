#pragma once

#include "loops/nest/flow_graph.h"

namespace alate::loops {

/// Replaces each branch that the profile has seen go both ways, and whose sides only compute a few
/// numbers, with selects. The CPU would probably mispredict it. No node may be added afterwards.
void convert_branches_to_selects(FlowGraph& graph);

}  // namespace alate::loops
