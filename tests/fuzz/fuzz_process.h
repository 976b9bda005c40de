#pragma once

#include "unit/codec/test_process.h"

namespace alate {

/// Returns a process with an empty heap, and periodically frees the node objects of earlier inputs.
inline TestProcess& reset_fuzz_process() {
  static TestProcess process;
  static size_t input_count = 0;
  process.drop_roots();
  if (++input_count % 1024 == 0) TestProcess::collect_node({});
  return process;
}

}  // namespace alate
