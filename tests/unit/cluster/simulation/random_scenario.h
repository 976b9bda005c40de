#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

namespace alate {

struct ScenarioOptions {
  uint64_t seed = 0;
  size_t node_count = 0;      ///< Of servers. Zero lets the seed choose from 3 to 8.
  bool caches_reads = false;  ///< Runs only the cells' workload, with speculative reads.
  bool runs_jobs = false;     ///< Selects that workload, and no random ones.
  /// Ephemeral servers join and vanish, under the workloads of tasks, datasets and jobs.
  bool has_pool = false;
  bool blocks_datagrams = false;  ///< As behind a firewall, so each stall delays all packets.
  bool uses_services = false;     ///< Runs only the services' workload.
};

struct ScenarioResult {
  std::string violation;  ///< Empty if every promise held.
  uint64_t trace_hash = 0;
  std::map<std::string, uint64_t> event_counts;  ///< By a plural noun, such as "migrations".
};

/// Runs the workloads and faults that the seed selects, and checks P1 to P5, tasks, datasets, jobs,
/// progress and cleanup.
ScenarioResult run_random_scenario(const ScenarioOptions& options);

}  // namespace alate
