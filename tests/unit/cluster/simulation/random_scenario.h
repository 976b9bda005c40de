#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "cluster/safeguards.h"

namespace alate {

struct ScenarioOptions {
  uint64_t seed = 0;
  size_t node_count = 0;  ///< Zero lets the seed choose from 3 to 8.
};

struct ScenarioResult {
  std::string violation;  ///< Empty if every promise held.
  uint64_t trace_hash = 0;
  uint64_t delivery_count = 0;
  uint64_t migration_count = 0;
  uint64_t node_down_count = 0;
};

/// Runs processes that send, call, spawn, link, monitor, migrate and exit at random, under the
/// faults that the seed selects, and checks P1, P4, P5, progress and cleanup.
ScenarioResult run_random_scenario(const ScenarioOptions& options);

}  // namespace alate
