#pragma once

#include "cli/command.h"

namespace alate {

void add_evaluation_commands(Command root);
void add_node_command(Command root);
void add_cluster_commands(Command root);
void add_monitoring_commands(Command root);
void add_drain_commands(Command root);
void add_decommission_command(Command root);
void add_backup_commands(Command root);

/// Defines every subcommand of `alate`.
void add_all_commands(Command root);

}  // namespace alate
