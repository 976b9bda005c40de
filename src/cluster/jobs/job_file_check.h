#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>

#include "cluster/jobs/job_services.h"

namespace alate {

/// Tells the runner of the job `name`, whose outermost task is `job_task`, of an output file here.
void announce_job_file(RequestService& requests, const std::string& name, GlobalId job_task);

/// Asks the nodes on which one run has opened output files whether their flushes have succeeded.
/// It also asks while the run executes, so that a node's last answer outlasts that node.
class JobFileCheck {
 public:
  explicit JobFileCheck(const JobServices& services) : services_(services) {}
  JobFileCheck(const JobFileCheck&) = delete;
  JobFileCheck& operator=(const JobFileCheck&) = delete;
  ~JobFileCheck() { services_.endpoint.cancel_timer(poll_timer_); }

  void add_node(NodeId node, GlobalId job_task);
  /// `on_done` gets the first failure, or an empty message. It may run during the call.
  void check_files(const FileCheckCallback& on_done) const;

 private:
  void schedule_poll();

  const JobServices& services_;
  /// The last answer for each node and job task.
  std::map<std::pair<NodeId, GlobalId>, std::shared_ptr<std::string>> messages_;
  TimerId poll_timer_;
};

}  // namespace alate
