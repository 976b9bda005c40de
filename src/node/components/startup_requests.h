#pragma once

#include "node/components/name_requests.h"

// The requests of StartupComponent. Each `scope` is the OwnerId::scope of the new run.

namespace alate {

/// A server may have missed the last report of a node, so the latest on any server decides.
struct StartupDrainReport {
  int64_t wall_time = 0;  ///< On the clock of the draining node. Zero if there is no report.
  bool has_processes = false;
};

struct ReportStartupDrainRequest {
  static constexpr std::string_view kMethod = "startup.report_drain";
  using Reply = EmptyReply;
  uint64_t node_hash = 0;  ///< The node field of a scope.
  StartupDrainReport report;
};

/// What a server has of an earlier run. The greatest value of any server decides.
enum class EarlierRunState : uint8_t { kAbsent, kAdoptable, kObsolete };
constexpr auto get_last_enumerator(EarlierRunState /*type*/) { return EarlierRunState::kObsolete; }

struct DescribeEarlierRunRequest {
  static constexpr std::string_view kMethod = "startup.describe";
  struct Reply {
    EarlierRunState state = EarlierRunState::kAbsent;
    StartupDrainReport report;
    TrailingList<RegisteredName> names;  ///< Of the moved processes.
  };
  uint64_t scope = 0;
};

struct StopEarlierRunsRequest {
  static constexpr std::string_view kMethod = "startup.stop";
  using Reply = EmptyReply;
  uint64_t scope = 0;
  bool has_new_run_started = false;
};

}  // namespace alate
