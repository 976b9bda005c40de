#pragma once

#include <map>
#include <string>
#include <vector>

#include "node/proxy/console_relay.h"

namespace alate {

/// Sends the output of a job's processes to its log on another node. Nothing is buffered, because
/// the log closes when the job ends: a writer waits until its text is in the log or that run of the
/// job is over. Guarded by the NodeLock.
class JobLogRelay {
 public:
  JobLogRelay(Endpoint& endpoint, ConsoleRelay& relay) : endpoint_(endpoint), relay_(relay) {}

  /// Calls `on_done` with false, after a delay, if the caller must repeat the write.
  void write_text(const ConsoleWrite& write, const std::string& job,
                  std::function<void(bool is_finished)> on_done);

 private:
  struct UnreachableLog {
    std::vector<std::function<void(bool)>> waiters;
    bool is_looking_up = false;
    bool is_run_over = false;
    Instant last_failure_time;
  };

  void handle_failure(GlobalId port, const std::string& job, std::function<void(bool)> on_done);
  void check_log(GlobalId port, const std::string& job);

  Endpoint& endpoint_;
  ConsoleRelay& relay_;
  std::map<GlobalId, UnreachableLog> unreachable_logs_;  // By port. Each has a timer.
};

}  // namespace alate
