#include "node/admin_component.h"
#include "node/node.h"
#include "node/node_collector.h"
#include "node/proxy/proxy_component.h"
#include "node/proxy/reference_component.h"
#include "node/transfer_component.h"

namespace alate {

void add_node_components([[maybe_unused]] Node& node) {
  // Values: code, segments and node-bound objects.
  node.add_component<NodeCollector>();
  node.add_component<ReferenceComponent>();
  node.add_component<TransferComponent>();
  node.add_component<ProxyComponent>();

  // Processes.

  // Tasks and data.

  // Operations.
  node.add_component<AdminComponent>();
}

}  // namespace alate
