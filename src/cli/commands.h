#pragma once

#include "cli/command.h"

namespace alate {

/// Defines every subcommand of `alate`.
void add_all_commands(Command root);

}  // namespace alate
