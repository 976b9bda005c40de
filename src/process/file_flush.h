#pragma once

#include "objects/file_output_port.h"
#include "process/scheduler.h"
#include "value/identity.h"

namespace alate {

/// Call it before the running process does what another node can observe, because a process there
/// may read or rewrite a file in response.
inline void flush_recent_writes() {
  if (FileOutputPort::has_recent_writes())
    FileOutputPort::flush_recent_writes(get_global_id(get_current_pid()));
}

}  // namespace alate
