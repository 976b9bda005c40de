#include "net/node_id.h"

#include <unistd.h>

#include "base/check.h"

namespace alate {

NodeId generate_node_id(bool is_client) {
  NodeId id = kNoNode;
  while (get_router_id(id) == kAllRouters) ALATE_CHECK(::getentropy(&id, sizeof(id)) == 0);
  return (id & ~NodeId{1}) | NodeId{is_client};
}

}  // namespace alate
