#include "cluster/jobs/job_file_check.h"

#include "base/completion_barrier.h"
#include "base/first_call.h"
#include "cluster/jobs/job_requests.h"
#include "cluster/timing.h"

namespace alate {

void announce_job_file(RequestService& requests, const std::string& name, GlobalId job_task) {
  requests.send_request(job_task.node, JobFileNoticeRequest{job_task, name});
}

void JobFileCheck::add_node(NodeId node, GlobalId job_task) {
  if (messages_.empty()) schedule_poll();
  messages_.try_emplace({node, job_task}, std::make_shared<std::string>());
}

void JobFileCheck::schedule_poll() {
  constexpr std::chrono::seconds kPollInterval{1};
  poll_timer_ = services_.endpoint.start_timer(kPollInterval, [this] {
    check_files([](const std::string& /*message*/) {});
    schedule_poll();
  });
}

void JobFileCheck::check_files(const FileCheckCallback& on_done) const {
  const FileCheckCallback finish = accept_first_call(on_done);
  const auto arrive = make_completion_barrier(messages_.size(), [finish] { finish(""); });
  for (const auto& [key, last_message] : messages_) {
    const auto handle_reply = [=, message = last_message](std::optional<TrailingView> reply) {
      if (reply) *message = *reply;
      if (!message->empty()) finish(*message);
      arrive();
    };
    const auto [node, job_task] = key;
    if (services_.endpoint.has_exited(node)) {
      handle_reply(std::nullopt);
    } else {
      services_.requests.send_request(node, CheckJobFilesRequest{job_task}, handle_reply,
                                      services_.endpoint.get_timing().job_file_check_timeout);
    }
  }
}

}  // namespace alate
