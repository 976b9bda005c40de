// The part of TaskRelay that takes start reports, results and partial sums towards the caller.
#include <utility>

#include "cluster/tasks/task_relay.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

// The caller of a map needs all results, so one waits this long for the rest of its flow.
constexpr Duration kResultDelay = 5ms;
constexpr Duration kSummandDelay = 50ms;
constexpr size_t kMaxDelayedResultSize = 32 << 10;
constexpr size_t kMaxUnmergedSize = 256 << 10;

}  // namespace

void TaskRelay::release_window(Route& route) {
  if (const auto window = std::exchange(route.window, std::nullopt))
    pacer_.remove_attempt(*window, route.weight);
}

void TaskRelay::send_start_report(const AttemptId& id, Route& route) {
  if (std::exchange(route.needs_start_report, false))
    sender_.add_id(route.flow->upstream, RelayFrame::kStarted, id, route.weight);
}

void TaskRelay::handle_start(const AttemptId& id) {
  const auto entry = routes_.find(id);
  if (entry == routes_.end()) return;
  release_window(entry->second);
  send_start_report(id, entry->second);
}

void TaskRelay::report_start(const AttemptId& id) {
  handle_start(id);
  while (!local_starts_.empty() && !routes_.contains(local_starts_.front().second))
    local_starts_.pop_front();
  local_starts_.emplace_back(services_.endpoint.get_now(), id);
  schedule_detachment();
}

void TaskRelay::handle_reports(NodeId source, ByteReader& reader) {
  placement_.record_load(source, reader.read_byte());
  const auto caller = reader.read_fixed<NodeId>();
  const Duration service = read_service(reader);
  for (bool is_first = true; !reader.is_at_end(); is_first = false) {
    AttemptReport report = read_attempt_report(reader, caller);
    if (is_first) record_downstream_service(report.ids.front(), source, service);
    accept_report(source, std::move(report));
  }
}

void TaskRelay::record_downstream_service(const AttemptId& id, NodeId next_hop, Duration service) {
  const auto entry = routes_.find(id);
  if (entry == routes_.end() || services_.servers.is_on_client()) return;
  TaskFlow& flow = *entry->second.flow;
  flow.downstream_services[next_hop] = service;
  flow.service->inherit_time(flow.compute_service());
}

void TaskRelay::accept_report(NodeId source, AttemptReport report) {
  TaskFlowPtr flow;
  for (const AttemptId& id : report.ids) {
    const auto entry = routes_.find(id);
    if (entry == routes_.end() || entry->second.is_direct || entry->second.next_hop != source)
      continue;
    flow = entry->second.flow;
    report.is_summable = entry->second.is_summable;
    set_silent(entry->second, report.kind == ResultKind::kSilent);
    if (report.is_final()) erase_route(entry);
  }
  if (!flow) return;
  if (report.kind == ResultKind::kMisplaced)
    services_.locator.remove_holder(report.value, report.node);
  // A probe of its own makes this node place elsewhere.
  if (report.kind == ResultKind::kSilent && !services_.servers.is_on_client())
    peers_.probe_peer(report.node);
  if (report.kind == ResultKind::kAdopted && flow->upstream == flow->group.node) return;
  const bool is_local_result = report.kind == ResultKind::kReturned && source == get_self() &&
                               report.ids.front().number == 1;
  const bool may_wait =
      flow->reports.is_summable(report) || is_local_result || report.kind == ResultKind::kAdopted;
  queue_report(flow, std::move(report), may_wait);
}

void TaskRelay::queue_report(const TaskFlowPtr& flow, AttemptReport report, bool may_wait) {
  flow->reports.add_report(std::move(report));
  flow->are_reports_due |= !may_wait || flow->upstream == get_self();
  request_flush(flow);
}

void TaskRelay::flush_reports(const TaskFlowPtr& flow) {
  ReportBuffer& reports = flow->reports;
  if (reports.is_empty() || reports.is_merging()) return;
  flow->are_reports_due |= reports.is_sum() ? !flow->awaits_summand()
                                            : flow->local_route_count == 0 ||
                                                  reports.get_added_size() > kMaxDelayedResultSize;
  // The last parts may have arrived during the merge. Others must not delay a sum that is due.
  const auto finish_merge = [this, flow] {
    if (flow->are_reports_due && flow->awaits_summand()) send_reports(flow);
    request_flush(flow);
  };
  if ((flow->are_reports_due || reports.get_added_size() > kMaxUnmergedSize) &&
      reports.start_merge(sum_merger_, finish_merge))
    return;
  if (flow->are_reports_due) return send_reports(flow);
  if (flow->report_timer != TimerId()) return;
  flow->report_timer =
      services_.endpoint.start_timer(reports.is_sum() ? kSummandDelay : kResultDelay, [this, flow] {
        flow->are_reports_due = true;
        request_flush(flow);
      });
}

void TaskRelay::send_reports(const TaskFlowPtr& flow) {
  if (flow->awaits_upstream_merge) return;
  services_.endpoint.cancel_timer(std::exchange(flow->report_timer, {}));
  flow->are_reports_due = false;
  std::vector<AttemptReport> reports = flow->reports.take_reports();
  if (flow->upstream == get_self()) {
    for (AttemptReport& report : reports) caller_->handle_report(std::move(report));
    return;
  }
  Bytes frame = encode_fields(RelayFrame::kReports, host_.get_load(), flow->group.node);
  ByteWriter writer(frame);
  write_service(writer, flow->compute_service());
  for (const AttemptReport& report : reports) write_attempt_report(writer, report);
  services_.endpoint.send_frame(flow->upstream, ServiceId::kTaskRelay, frame);
  if (flow->service->is_interactive()) request_urgency(flow->upstream);
  if (!flow->reports.is_sum() || frame.size() <= SumMerger::kMaxUnthrottledSize) return;
  flow->awaits_upstream_merge = true;
  sum_merger_.call_when_merged(flow->upstream, [this, flow] {
    flow->awaits_upstream_merge = false;
    if (!flow->reports.is_empty()) request_flush(flow);
  });
}

void TaskRelay::detach_attempts(NodeId caller, std::span<const AttemptId> ids) {
  for (const AttemptId& id : ids) {
    sender_.add_id(caller, RelayFrame::kAdopt, id);
    const auto entry = routes_.find(id);
    if (entry == routes_.end() || caller == get_self()) continue;
    send_start_report(id, entry->second);
    // Without a relay between them, the caller notices by itself if the frame is lost.
    if (entry->second.flow->upstream == caller || !is_enabled(Safeguard::kAdoptionWait)) {
      report_attempt({{id}, ResultKind::kAdopted});
    } else {
      detached_ids_[caller].push_back(id);
    }
  }
  sender_.send_ids(caller, RelayFrame::kAdopt);
}

void TaskRelay::confirm_adoptions() {
  for (auto& [caller, ids] : std::exchange(detached_ids_, {})) {
    services_.endpoint.call_when_acknowledged(
        caller, std::bind_front(&TaskRelay::report_adoptions, this, std::move(ids)));
  }
}

// A caller that has adopted an attempt ignores the report of its loss.
void TaskRelay::report_adoptions(const std::vector<AttemptId>& ids, bool is_acknowledged) {
  for (const AttemptId& id : ids)
    report_attempt({{id}, is_acknowledged ? ResultKind::kAdopted : ResultKind::kLost, get_self()});
}

}  // namespace alate
