#include "cluster/jobs/job_file_check.h"

#include "base/completion_barrier.h"
#include "base/first_call.h"
#include "cluster/jobs/job_requests.h"
#include "cluster/timing.h"

namespace alate {

void announce_job_file(RequestService& requests, const std::string& name, GlobalId job_task) {
  requests.send_request(job_task.node, JobFileNoticeRequest{job_task, name});
}

void JobFileCheck::check_files(const JobServices& services,
                               const FileCheckCallback& on_done) const {
  if (nodes_and_tasks_.empty()) return on_done("");

  const FileCheckCallback finish = accept_first_call(on_done);
  const auto arrive = make_completion_barrier(nodes_and_tasks_.size(), [finish] { finish(""); });
  const auto handle_reply = [=](std::optional<TrailingView> message) {
    if (message && !message->empty()) finish(std::string(*message));
    arrive();
  };
  for (const auto& [node, job_task] : nodes_and_tasks_) {
    services.requests.send_request(node, CheckJobFilesRequest{job_task}, handle_reply,
                                   services.endpoint.get_timing().job_file_check_timeout);
  }
}

}  // namespace alate
