// The part of TaskExecutor that answers a TerminationDetector.
#include <algorithm>
#include <iterator>

#include "cluster/membership/frame_barrier.h"
#include "cluster/tasks/task_executor.h"

namespace alate {

void TaskExecutor::handle_description_request(const DescribeAttemptsRequest& request,
                                              Responder<DescribeAttemptsRequest> respond) {
  // Otherwise a signal whose acknowledgement is only delayed would count as undelivered.
  call_when_frames_are_applied(services_.endpoint, services_.membership, [=, this] {
    std::vector<AttemptId> nested_ids;
    for (const AttemptId& id : request.ids) {
      if (!has_first_process(id))
        std::ranges::copy(dispatcher_.list_undecided_attempts(id), std::back_inserter(nested_ids));
    }
    dispatcher_.detect_terminations(nested_ids, [=, this](TerminationStatus /*status*/) {
      respond(describe_attempts(request.ids));
    });
  });
}

bool TaskExecutor::has_first_process(const AttemptId& id) const {
  const auto entry = attempts_.find(id);
  return entry != attempts_.end() && entry->second.batch != nullptr;
}

DescribeAttemptsRequest::Reply TaskExecutor::describe_attempts(const std::vector<AttemptId>& ids) {
  const std::vector<size_t> activity_counts = host_.count_activities(ids);
  DescribeAttemptsRequest::Reply activities(ids.size());
  for (size_t index = 0; index < ids.size(); ++index) {
    const AttemptId& id = ids[index];
    AttemptActivity& activity = activities[index];
    activity.is_active = has_first_process(id)
                             ? activity_counts[index] > 1
                             : activity_counts[index] > 0 || dispatcher_.has_dependents(id);
    if (const auto entry = attempts_.find(id); entry != attempts_.end()) {
      const Attempt& attempt = entry->second;
      activity.event_count = attempt.event_count;
      for (const auto& [node, event_count] : attempt.destinations)
        activity.destinations.push_back({node, event_count});
    }
  }
  return activities;
}

}  // namespace alate
