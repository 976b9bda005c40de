#include "cli/commands.h"

namespace alate {

void add_all_commands(Command root) {
  add_evaluation_commands(root);
  add_node_command(root);
  add_cluster_commands(root);
  add_drain_commands(root);
  add_decommission_command(root);
  add_monitoring_commands(root);
}

}  // namespace alate
