#include "cli/commands.h"

namespace alate {

void add_all_commands([[maybe_unused]] Command root) {}

}  // namespace alate
