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

void TaskRelay::send_start_report(const Route& route, const AttemptSet& ids) {
  if (route.needs_start_report) sender_.add_ids(route.flow->upstream, RelayFrame::kStarted, ids);
}

void TaskRelay::report_start(const AttemptSet& ids) {
  for (const auto& [route, part] : routes_.select_parts(ids)) {
    release_window(*route, part);
    send_start_report(*route, part);
  }
}

void TaskRelay::handle_reports(NodeId source, ByteReader& reader) {
  placement_.record_load(source, reader.read_byte());
  saturation_.add_remote_sample(reader.read_byte() != 0, services_.endpoint.get_now());
  const Duration service = read_service(reader);
  const Duration task_time = std::chrono::microseconds(reader.read_fixed<uint32_t>());
  while (!reader.is_at_end()) {
    AttemptReport report = AttemptReport::read(reader);
    record_downstream_usage(report.ids, source, service, task_time);
    accept_report(source, std::move(report));
  }
}

void TaskRelay::record_downstream_usage(const AttemptSet& ids, NodeId next_hop, Duration service,
                                        Duration task_time) {
  if (services_.servers.is_on_client()) return;
  const RoutePtr route = routes_.find_value(ids.get_first_id());
  if (!route) return;
  TaskFlow& flow = *route->flow;
  placement_.record_task_times(flow.code_key, ids.get_size(), task_time);
  flow.downstream_services[next_hop] = service;
  flow.service->inherit_time(flow.compute_service());
}

// A report with results is passed on whole, because a partial sum cannot be split. Any other names
// only the attempts that it is still true of.
void TaskRelay::accept_report(NodeId source, AttemptReport report) {
  TaskFlowPtr flow;
  AttemptSet accepted_ids(report.ids.get_caller(), report.ids.get_number());
  report.is_summable = true;
  for (const auto& [route, ids] : routes_.select_parts(report.ids)) {
    if (route->is_direct || route->next_hop != source) continue;
    if (flow && route->flow != flow) {
      // Several groups share a report only if it has no results, such as that of an adoption.
      if (report.kind >= ResultKind::kAbandoned)
        accept_report(source, {ids, report.kind, report.node, report.values, report.failure});
      continue;
    }
    flow = route->flow;
    report.is_summable &= route->is_summable;
    accepted_ids.add_attempts(ids);
    set_silent(*route, ids, report.kind == ResultKind::kSilent);
    if (report.is_final()) remove_from_route(*route, ids);
  }
  if (!flow) return;
  if (report.kind >= ResultKind::kAbandoned) report.ids = std::move(accepted_ids);
  if (report.kind == ResultKind::kMisplaced)
    services_.locator.remove_holder(report.values.front(), report.node);
  // A probe of its own makes this node place elsewhere.
  if (report.kind == ResultKind::kSilent && !services_.servers.is_on_client())
    peers_.probe_peer(report.node);
  if (report.kind == ResultKind::kAdopted && flow->upstream == flow->group.node) return;
  const bool is_local_result = report.kind == ResultKind::kReturned && source == get_self() &&
                               report.ids.get_number() == 1 && !flow->is_coalesced;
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
  Bytes frame =
      encode_fields(RelayFrame::kReports, host_.get_load(), host_.has_interactive_backlog());
  ByteWriter writer(frame);
  write_service(writer, flow->compute_service());
  const auto task_time =
      std::chrono::ceil<std::chrono::microseconds>(placement_.estimate_task_time(flow->code_key));
  writer.write_fixed<uint32_t>(std::min<int64_t>(task_time.count(), UINT32_MAX));
  // Parts of a sum can be large, so each is freed before the channel copies the frame.
  for (AttemptReport& report : reports) std::exchange(report, {}).write(writer);
  services_.endpoint.send_frame(flow->upstream, ServiceId::kTaskRelay, frame);
  if (flow->service->is_interactive()) request_urgency(flow->upstream);
  if (!flow->reports.is_sum() || frame.size() <= SumMerger::kMaxUnthrottledSize) return;
  flow->awaits_upstream_merge = true;
  sum_merger_.call_when_merged(flow->upstream, [this, flow] {
    flow->awaits_upstream_merge = false;
    if (!flow->reports.is_empty()) request_flush(flow);
  });
}

void TaskRelay::detach_attempts(const AttemptSet& ids) {
  sender_.add_ids(ids.get_caller(), RelayFrame::kAdopt, ids);
  release_attempts(ids);
}

void TaskRelay::release_attempts(const AttemptSet& ids) {
  const NodeId caller = ids.get_caller();
  if (caller == get_self()) return;
  for (const auto& [route, part] : routes_.select_parts(ids)) {
    // Without a relay between them, the caller notices by itself if the frame is lost.
    if (route->flow->upstream == caller || !is_enabled(Safeguard::kAdoptionWait)) {
      report_attempts({part, ResultKind::kAdopted});
    } else {
      append_attempts(released_ids_[caller], part);
      services_.endpoint.request_flush(ServiceId::kTaskRelay);
    }
  }
}

void TaskRelay::confirm_adoptions() {
  for (auto& [caller, sets] : std::exchange(released_ids_, {})) {
    services_.endpoint.call_when_acknowledged(
        caller, std::bind_front(&TaskRelay::report_adoptions, this, std::move(sets)));
  }
}

// A caller that has adopted an attempt, or has its result, ignores the report of its loss.
void TaskRelay::report_adoptions(const std::vector<AttemptSet>& sets, bool is_acknowledged) {
  for (const AttemptSet& ids : sets)
    report_attempts({ids, is_acknowledged ? ResultKind::kAdopted : ResultKind::kLost, get_self()});
}

}  // namespace alate
