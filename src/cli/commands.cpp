#include "cli/commands.h"

#include "helper/helper_main.h"

namespace alate {

void add_all_commands(Command root) {
  add_evaluation_commands(root);
  add_node_command(root);
  add_cluster_commands(root);
  add_drain_commands(root);
  add_decommission_command(root);
  add_backup_commands(root);
  add_monitoring_commands(root);
  root.add_subcommand("helper", "").set_action([]() -> int { run_helper(); });
}

}  // namespace alate
