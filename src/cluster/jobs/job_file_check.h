#pragma once

#include <set>
#include <string>
#include <utility>

#include "cluster/jobs/job_services.h"

namespace alate {

/// Tells the runner of the job `name`, whose outermost task is `job_task`, of an output file here.
void announce_job_file(RequestService& requests, const std::string& name, GlobalId job_task);

/// Asks the nodes on which one run has opened output files whether their flushes have succeeded.
class JobFileCheck {
 public:
  void add_node(NodeId node, GlobalId job_task) { nodes_and_tasks_.emplace(node, job_task); }
  /// `on_done` gets the first failure, or an empty message. It may run during the call.
  void check_files(const JobServices& services, const FileCheckCallback& on_done) const;

 private:
  std::set<std::pair<NodeId, GlobalId>> nodes_and_tasks_;
};

}  // namespace alate
