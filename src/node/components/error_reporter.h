#pragma once

#include <map>
#include <string>

#include "node/node.h"
#include "process/accounting/owner.h"

namespace alate {

/// Writes the errors of processes to their client's console, or else to the node's log. A flood of
/// one report becomes a count per second.
class ErrorReporter {
 public:
  explicit ErrorReporter(Node& node) : node_(node) {}

  /// Thread-safe.
  void report_error(const OwnerId& owner, std::string_view event, const std::string& report);

 private:
  struct Repetitions {
    size_t count = 0;
    size_t suppressed_count = 0;  ///< Since the last summary.
  };
  /// The reports for one client that are in transit. Their senders cannot be made to wait.
  struct UnwrittenReports {
    size_t byte_count = 0;
    size_t dropped_count = 0;
  };

  void schedule_summary(const std::string& key, const OwnerId& owner, const std::string& event,
                        const std::string& report);
  void write_report(const OwnerId& owner, std::string_view event, const std::string& report);
  void send_text(NodeId client, const std::string& text);
  void finish_write(NodeId client, size_t byte_count);

  Node& node_;
  std::map<NodeId, UnwrittenReports> unwritten_reports_;  // Guarded by the NodeLock.
  std::map<std::string, Repetitions> recent_reports_;     // Guarded by the NodeLock.
};

}  // namespace alate
