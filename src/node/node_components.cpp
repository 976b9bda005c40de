#include "node/admin_component.h"
#include "node/node.h"

namespace alate {

void add_node_components([[maybe_unused]] Node& node) {
  // Values: code, segments and node-bound objects.

  // Processes.

  // Tasks and data.

  // Operations.
  node.add_component<AdminComponent>();
}

}  // namespace alate
