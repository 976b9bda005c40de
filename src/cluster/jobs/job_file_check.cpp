#include "cluster/jobs/job_file_check.h"

#include "base/completion_barrier.h"
#include "base/first_call.h"
#include "cluster/wire_format.h"

namespace alate {

void announce_job_file(RequestService& requests, const std::string& name, GlobalId job_task) {
  requests.send_request(job_task.node, kJobFileNoticeMethod, encode_fields(job_task) + name,
                        [](auto) {});
}

void JobFileCheck::check_files(const JobServices& services,
                               const FileCheckCallback& on_done) const {
  if (nodes_and_tasks_.empty()) return on_done("");
  Endpoint& endpoint = services.endpoint;
  const FileCheckCallback finish = accept_first_call(on_done);
  const TimerId timer = endpoint.start_timer(kJobFileCheckTimeout, [finish] { finish(""); });
  const auto arrive = make_completion_barrier(nodes_and_tasks_.size(), [=, &endpoint] {
    endpoint.cancel_timer(timer);
    finish("");
  });
  for (const auto& [node, job_task] : nodes_and_tasks_) {
    services.requests.send_request(node, kCheckJobFilesMethod, encode_fields(job_task),
                                   [=](std::optional<ByteView> reply) {
                                     if (reply && !reply->empty()) finish(std::string(*reply));
                                     arrive();
                                   });
  }
}

}  // namespace alate
