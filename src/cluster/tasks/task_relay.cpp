// If the epoch ends before the caller has acknowledged the request to adopt an attempt, the relays
// report a loss, which a caller that has adopted it ignores.
//
// A pinned task, and one with an argument of over 64 KB, goes straight to its executor, because a
// relay would only add a copy. If the entry finds no holder for a task, or a wrong one, the client
// places it, since it may reach nodes that the entry cannot.
//
// When an attempt times out and no server has answered since the start of its map, the client
// probes all of them, and fails the map 0.6 s later. Trying them in turn would take a failure
// timeout each.

// The part of TaskRelay that takes attempts and cancellations towards the executors.
#include "cluster/tasks/task_relay.h"

#include <algorithm>
#include <utility>

#include "cluster/frame_codec.h"
#include "cluster/routing/undelivered_messages.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

/// The caller supplies further attempts while no more than these wait for room.
constexpr size_t kMaxBlockedAttemptCount = 512;
/// See TaskWindow::has_small_maps.
constexpr size_t kMaxSmallMapSize = 256;
/// For the FlowLimiter. A job also waits for the network, so one per core would leave cores idle.
constexpr size_t kCreditsPerCore = 3;
/// An entry may be cut off from the catalog, so after this long the client looks up the dataset.
constexpr std::chrono::milliseconds kEntryLookupTimeout{200};

}  // namespace

TaskRelay::TaskRelay(const ClusterServices& services, TaskHost& host)
    : services_(services),
      host_(host),
      peers_(services.endpoint, services.membership),
      congestion_(services.endpoint, services.servers, host),
      pacer_(services.endpoint, services.membership,
             {std::bind_front(&TaskRelay::place_attempts, this),
              [this](const TaskLevel& level, Instant time) {
                executor_->set_unplaced_time(level, time);
              }}),
      placement_(services, peers_, congestion_, pacer_),
      limiter_(services.endpoint, {std::bind_front(&TaskRelay::count_flow_credits, this),
                                   [this] {
                                     return saturation_.is_saturated(
                                                host_.has_interactive_backlog(),
                                                services_.endpoint.get_now()) ||
                                            peers_.are_several_machines_silent();
                                   },
                                   std::bind_front(&TaskRelay::place_attempts, this)}),
      sender_(services.endpoint, services.transfer, services.membership.get_self().is_client,
              {[this](AttemptRange& range) { return find_route(range) != nullptr; },
               std::bind_front(&TaskRelay::adopt_if_pinned, this)}) {
  services.endpoint.register_service(ServiceId::kTaskRelay, *this);
}

void TaskRelay::handle_frame(NodeId source, ByteView payload) {
  ByteReader reader(payload);
  const RelayFrame type = read_enum(reader, RelayFrame::kCongestion);
  if (type == RelayFrame::kCongestion)
    return congestion_.handle_notice(source,
                                     decode_frame<CongestionNotice>(reader.get_remaining()));
  if (type == RelayFrame::kRun) return handle_run(source, reader);
  if (type == RelayFrame::kReports) return handle_reports(source, reader);
  while (!reader.is_at_end()) {
    const AttemptSet ids = AttemptSet::read(reader);
    if (type == RelayFrame::kStarted) {
      report_start(ids);
    } else if (type == RelayFrame::kAdopt) {
      if (ids.get_caller() != get_self()) throw DecodeError("an adoption is for another caller");
      ids.visit_ids([&](const AttemptId& id) { caller_->adopt_attempt(id, source, false); });
    } else {
      for (const auto& [route, part] : routes_.select_parts(ids)) {
        if (route->flow->upstream == source) cancel_attempts(*route, part);
      }
    }
  }
}

void TaskRelay::handle_run(NodeId source, ByteReader& reader) {
  const Duration service = read_service(reader);
  const auto batch = read_attempt_batch(reader, services_.transfer, source);
  if (batch->first_hop == kNoNode && is_enabled(Safeguard::kSumsPerPath))
    batch->first_hop = get_self();
  std::vector<AttemptRange> ranges;
  RangeCodec codec(services_.transfer, source);
  size_t attempt_count = 0;
  while (!reader.is_at_end())
    attempt_count += ranges.emplace_back(codec.read_range(reader, batch)).elements.size();
  batch->account =
      host_.open_account(*batch, batch->procedure.bytes.size() + codec.get_argument_size() +
                                     attempt_count * sizeof(RangeElement));
  batch->account->get_service()->inherit_time(service);
  batch->arrival_time = services_.endpoint.get_now();
  placement_.record_load(get_self(), host_.get_load());
  congestion_.record_tasks(is_client_node(services_.membership, source) ? source : kNoNode);
  for (AttemptRange& range : ranges) accept_range(source, std::move(range));
}

void TaskRelay::add_attempt(const RangeHeader& header, RangeElement element) {
  std::vector<RangeElement>& elements = added_range_.elements;
  // Placement compares each straggler's candidates with the node of its first attempt.
  if (!elements.empty() &&
      (header != added_range_ || element.serial <= elements.back().serial ||
       (element.dataset == nullptr) != (elements.back().dataset == nullptr) ||
       elements.size() == AttemptRange::kMaxSize || header.hedge_reason == HedgeReason::kStraggler))
    accept_added_range();
  if (elements.empty()) {
    added_range_ = {header};
    services_.endpoint.request_flush(ServiceId::kTaskRelay);
  }
  elements.push_back(std::move(element));
}

void TaskRelay::accept_added_range() {
  if (!added_range_.elements.empty()) accept_range(get_self(), std::exchange(added_range_, {}));
}

void TaskRelay::place_group(GlobalId group) {
  accept_added_range();
  place_attempts(flows_.at({group, get_self(), kNoNode}));
}

void TaskRelay::accept_range(NodeId source, AttemptRange range) {
  const AttemptSet ids = range.list_ids();
  if (!routes_.select_parts(ids).empty()) throw DecodeError("task attempt is already running");
  const TaskFlowPtr& flow = obtain_flow(source, *range.batch);
  // A sum of several hedges is discarded whole if the first attempts of one of them win.
  const bool is_summable =
      range.hedge_reason == HedgeReason::kNone ||
      (range.hedge_reason != HedgeReason::kStraggler && ids.get_size() > kMaxSmallRouteSize);
  const auto route = std::make_shared<Route>(
      Route{flow, services_.endpoint.get_now(), ids, range.needs_start_report, is_summable});
  if (flow->route_count == 0) {
    flow->is_small = !flow->is_coalesced && ids.get_size() <= kMaxSmallMapSize;
    flow->upstream_queue_time = range.queue_time;
  }
  add_route(route);
  request_flush(flow);
  if (range.executor == kNoNode && range.hedge_reason != HedgeReason::kNone &&
      limiter_.has_waiting_ticket()) {
    accept_report(kNoNode, {ids, ResultKind::kAbandoned});
  } else if (source == get_self() || range.executor == kNoNode) {
    // Other tasks may be waiting for a later attempt of an earlier one.
    auto& queue = flow->unplaced_ranges;
    flow->blockage = {};
    range.number > 1 ? queue.push_front({std::move(range)}) : queue.push_back({std::move(range)});
  } else if (range.executor != get_self()) {
    placed_ranges_.push_back(std::move(range));
  } else {
    // At once, because the next frame may cancel or resume a pinned attempt.
    set_next_hop(*route, get_self());
    executor_->start_range(std::move(range));
  }
}

const TaskFlowPtr& TaskRelay::obtain_flow(NodeId upstream, const AttemptBatch& batch) {
  TaskFlowPtr& flow = flows_[{batch.group, upstream, batch.first_hop}];
  if (flow) return flow;
  if (upstream != get_self()) services_.endpoint.watch_peer(upstream);
  return flow = std::make_shared<TaskFlow>(TaskFlow{
             batch.group, upstream, batch.first_hop, batch.account->get_level(), ++flow_count_,
             services_.endpoint.get_now(),
             ReportBuffer(batch.is_sum && upstream != get_self() &&
                          is_enabled(Safeguard::kPartialSums)),
             batch.is_pinned, batch.is_coalesced, batch.account->get_service(), batch.code_key});
}

// The executors of one machine divide its cores.
size_t TaskRelay::count_flow_credits() const {
  const Member& self = services_.membership.get_self();
  size_t machine_thread_count = self.thread_count;
  for (const Member* server : services_.servers.list_executors()) {
    if (server->id != self.id && server->machine == self.machine)
      machine_thread_count += server->thread_count;
  }
  const size_t core_count = std::min(host_.get_core_count(), machine_thread_count);
  return std::max<size_t>(
      kCreditsPerCore * core_count * self.thread_count / std::max<size_t>(machine_thread_count, 1),
      1);
}

void TaskRelay::request_flush(const TaskFlowPtr& flow) {
  if (std::exchange(flow->needs_flush, true)) return;
  flows_to_flush_.push_back(flow);
  services_.endpoint.request_flush(ServiceId::kTaskRelay);
}

void TaskRelay::handle_flush() {
  accept_added_range();
  for (const TaskFlowPtr& flow : std::exchange(flows_to_flush_, {})) {
    if (!flow->is_deferred && !flow->unplaced_ranges.empty()) place_attempts(flow);
    if (flow->is_held && flow->route_count == 0) {  // All of its attempts are cancelled.
      flow->is_held = false;
      place_attempts(flow);
    }
    flow->needs_flush = false;
    flush_reports(flow);
    if (flow->route_count > 0 || flow->needs_flush || !flow->reports.is_empty() ||
        !flow->unplaced_ranges.empty())
      continue;
    if (flow->upstream != get_self()) services_.endpoint.unwatch_peer(flow->upstream);
    if (flow->ticket) limiter_.remove_flow(*flow);
    flows_.erase({flow->group, flow->upstream, flow->first_hop});
  }
  forward_placed_ranges();
  for (const NodeId node : sender_.flush_frames()) {
    if (!peers_.has_hedgeable_attempt(node)) continue;
    peers_.probe_peer(node);
    send_time_ = services_.endpoint.get_now();
    schedule_tick();
  }
  check_awaited_nodes();
  confirm_adoptions();
}

void TaskRelay::place_attempts(const TaskFlowPtr& flow) {
  if (!flow->ticket && flow->level.depth == 0 && !flow->is_pinned &&
      !services_.servers.is_on_client())
    limiter_.add_flow(flow);
  if (flow->is_held) return pacer_.defer_flow(flow);
  if (placement_.is_still_blocked(flow->blockage, flow->level)) return;
  request_flush(flow);
  auto& queue = flow->unplaced_ranges;
  std::list<UnplacedRange> blocked_ranges;
  size_t blocked_count = 0;
  while (!queue.empty() && !pacer_.is_step_full()) {
    std::list<UnplacedRange> rest;
    rest.splice(rest.end(), queue, queue.begin());
    if (!placement_.is_still_blocked(rest.front().blockage, flow->level))
      rest = place_range(flow, std::move(rest.front().range));
    for (const UnplacedRange& blocked : rest) blocked_count += blocked.range.elements.size();
    blocked_ranges.splice(blocked_ranges.end(), rest);
    if (queue.empty() && flow->upstream == get_self() && blocked_count <= kMaxBlockedAttemptCount) {
      caller_->supply_attempts(flow->group.serial);
      accept_added_range();
    }
  }
  // A range that was not visited may have other candidates.
  bool is_complete = queue.empty();
  flow->blockage = {};
  for (const auto& [range, blockage] : blocked_ranges) {
    is_complete &= !blockage.nodes.empty();
    flow->blockage.nodes.insert(blockage.nodes.begin(), blockage.nodes.end());
    flow->blockage.expiry_time = std::min(flow->blockage.expiry_time, blockage.expiry_time);
  }
  if (!is_complete) flow->blockage = {};
  queue.splice(queue.begin(), blocked_ranges);
  if (!queue.empty()) return pacer_.defer_flow(flow);
  if (std::exchange(flow->is_deferred, false)) pacer_.remove_flow(*flow);
}

std::list<UnplacedRange> TaskRelay::place_range(const TaskFlowPtr& flow, AttemptRange range) {
  using enum TaskPlacement::Outcome;
  const RoutePtr route = find_route(range);
  if (!route) {
    pacer_.count_step_range(0);
    return {};
  }
  // Only the node that has placed a straggler knows its executor, so the hedge takes the same
  // entry.
  NodeId preferred_entry = kNoNode;
  if (range.hedge_reason == HedgeReason::kStraggler && range.avoided_node == kNoNode) {
    if (const RoutePtr straggler = find_earlier_route(route->ids.get_first_id())) {
      range.avoided_node = straggler->executor;
      if (straggler->executor == kNoNode) preferred_entry = straggler->next_hop;
    }
  }
  std::list<UnplacedRange> blocked_ranges;
  for (TaskPlacement::Piece& piece : placement_.split_range(range, *flow, preferred_entry)) {
    AttemptRange part{static_cast<const RangeHeader&>(range), std::move(piece.elements)};
    const bool is_hedge = range.hedge_reason != HedgeReason::kNone;
    if (piece.outcome == kNoRoom && !is_hedge) {
      blocked_ranges.push_back({std::move(part), std::move(piece.blockage)});
      continue;
    }
    pacer_.count_step_range(part.elements.size());
    if (piece.outcome == kExecutor || piece.outcome == kEntry) {
      is_hedge ? admit_hedges(part) : hedge_budget_.record_attempt(part.elements.size());
      if (!part.elements.empty()) place_piece(route, std::move(part), piece);
    } else if (is_hedge) {
      accept_report(kNoNode, {part.list_ids(), ResultKind::kAbandoned});
    } else {
      handle_missing_candidate(flow, std::move(part));
    }
  }
  return blocked_ranges;
}

void TaskRelay::place_piece(const RoutePtr& source, AttemptRange range,
                            const TaskPlacement::Piece& piece) {
  const bool is_entry = piece.outcome == TaskPlacement::Outcome::kEntry;
  const RoutePtr route = split_route(source, range.list_ids());
  send_start_report(*route, route->ids);
  route->needs_start_report = false;
  route->window = {route->flow->level, piece.node, is_entry, is_entry && route->flow->is_small};
  route->unstarted_ids = route->ids;
  route->window_byte_count = piece.byte_count;
  route->placement_time = services_.endpoint.get_now();
  range.queue_time += route->placement_time - range.batch->arrival_time;
  range.needs_start_report =
      pacer_.add_attempts(*route->window, {range.elements.size(), piece.byte_count});
  if (is_entry) {
    set_next_hop(*route, piece.node);
    sender_.add_range(piece.node, std::move(range));
  } else {
    set_route_executor(*route, range.executor = piece.node);
    if (piece.unused_holder != kNoNode) schedule_rebalancing(route, piece);
    placed_ranges_.push_back(std::move(range));
  }
}

void TaskRelay::admit_hedges(AttemptRange& range) {
  hedge_budget_.advance_time(services_.endpoint.get_now());
  AttemptSet refused_ids(range.batch->group.node, range.number);
  std::erase_if(range.elements, [&](const RangeElement& element) {
    if (admit_hedge(range.hedge_reason)) return false;
    refused_ids.add_serial(element.serial);
    return true;
  });
  accept_report(kNoNode, {refused_ids, ResultKind::kAbandoned});
}

// The tasks of one machine that stays silent are moved rather than duplicated.
bool TaskRelay::admit_hedge(HedgeReason reason) {
  if (reason == HedgeReason::kStraggler && peers_.is_client_link_busy()) return false;
  return hedge_budget_.admit_hedge(reason) ||
         (reason == HedgeReason::kLongSilence && !peers_.are_several_machines_silent());
}

void TaskRelay::handle_missing_candidate(const TaskFlowPtr& flow, AttemptRange range) {
  const AttemptSet ids = range.list_ids();
  const auto report_failure = [this, ids](const Failure& failure) {
    accept_report(kNoNode, {.ids = ids, .kind = ResultKind::kUnplaced, .failure = failure});
  };
  if (const NodeId node = range.executor; node != kNoNode) {
    return report_failure({FailureKind::kNodeDownNotApplied,
                           "node " + services_.membership.get_name(node) + " is down", node});
  }
  if (range.elements.front().dataset == nullptr)
    return report_failure({FailureKind::kNodeDownNotApplied, "no server is reachable"});
  const std::string name = range.elements.front().dataset->name;
  if (std::exchange(range.is_location_fresh, true))
    return report_failure(make_holders_lost_failure(name, kNoNode));
  // The lookup can wait for a node that has failed, so a loss does not wait for the lookup.
  if (range.avoided_node != kNoNode && services_.locator.find_record(name))
    report_failure(make_holders_lost_failure(name, kNoNode));
  // An entry may be cut off from the catalog although its caller is not.
  const bool is_entry = flow->upstream != get_self();
  const auto return_to_caller = [=, this] {
    accept_report(kNoNode, {ids, ResultKind::kMisplaced, get_self(), {name}});
  };
  const TimerId lookup_timer =
      is_entry ? services_.endpoint.start_timer(kEntryLookupTimeout, return_to_caller) : TimerId();
  services_.locator.refresh_location(
      name, [=, this, range = std::move(range)](const std::optional<Failure>& failure) mutable {
        services_.endpoint.cancel_timer(lookup_timer);
        if (is_entry && failure && failure->kind == FailureKind::kNodeDownNotApplied)
          return return_to_caller();
        if (failure) return report_failure(*failure);
        if (!find_route(range)) return;
        flow->unplaced_ranges.push_back({std::move(range)});
        flow->blockage = {};
        request_flush(flow);
      });
}

void TaskRelay::forward_placed_ranges() {
  std::vector<AttemptRange> ranges = std::exchange(placed_ranges_, {});
  // Only the node that has placed a range, and so has a window for it, plans its path.
  const auto may_use_relay = [&](const AttemptRange& range, const Route& route) {
    return route.window && !range.batch->is_pinned && range.executor != get_self() &&
           range.number == 1 && !services_.servers.is_on_client();
  };
  std::set<NodeId> executors;
  for (AttemptRange& range : ranges) {
    if (range.executor == get_self() || executors.contains(range.executor)) continue;
    const RoutePtr route = find_route(range);
    if (route && may_use_relay(range, *route) && !peers_.is_silent(range.executor) &&
        !peers_.is_degraded(range.executor))
      executors.insert(range.executor);
  }
  const std::map<NodeId, NodeId> relays =
      plan_relay_tree(executors, std::bind_front(&CongestionMonitor::get_delay, &congestion_));
  for (AttemptRange& range : ranges) {
    const RoutePtr route = find_route(range);
    if (!route) continue;
    const auto relay = relays.find(range.executor);
    const NodeId next_hop =
        relay != relays.end() && may_use_relay(range, *route) ? relay->second : range.executor;
    set_next_hop(*route, next_hop);
    if (next_hop == get_self()) {
      adopt_if_pinned(range);
      executor_->start_range(std::move(range));
    } else {
      sender_.add_range(next_hop, std::move(range));
    }
  }
}

void TaskRelay::adopt_if_pinned(const AttemptRange& range) {
  if (!range.batch->is_pinned) return;
  for (const RangeElement& element : range.elements)
    caller_->adopt_attempt(range.get_id(element.serial), range.executor, range.batch->is_permitted);
}

bool TaskRelay::make_route_direct(const AttemptId& id, NodeId executor) {
  RoutePtr route = routes_.find_value(id);
  if (!route) return false;
  // A pinned range is adopted whole when it is sent, and needs its window until it starts.
  if (!route->flow->is_pinned) route = split_route(route, AttemptSet(id));
  route->is_direct = true;
  set_route_executor(*route, executor);
  set_next_hop(*route, executor);
  return true;
}

void TaskRelay::remove_attempt(const AttemptId& id) {
  accept_added_range();
  for (const auto& [route, ids] : routes_.select_parts(AttemptSet(id)))
    cancel_attempts(*route, ids);
}

void TaskRelay::forget_attempts(const AttemptSet& ids) {
  for (const auto& [route, part] : routes_.select_parts(ids)) {
    route->progress_time = services_.endpoint.get_now();
    remove_from_route(*route, part);
  }
}

void TaskRelay::cancel_attempts(Route& route, const AttemptSet& ids) {
  const NodeId next_hop = route.is_direct ? kNoNode : route.next_hop;
  remove_from_route(route, ids);
  if (next_hop == get_self()) {
    executor_->cancel_relayed_attempts(ids);
  } else if (next_hop != kNoNode) {
    sender_.add_ids(next_hop, RelayFrame::kCancel, ids);
  }
}

void TaskRelay::handle_epoch_end(NodeId peer) {
  sender_.handle_epoch_end(peer);
  if (const auto sets = released_ids_.extract(peer)) report_adoptions(sets.mapped(), false);
  if (!route_counts_.contains(peer)) return;
  for (const RoutePtr& route : list_routes([&](const Route& candidate) {
         return candidate.flow->upstream == peer || candidate.next_hop == peer;
       })) {
    const AttemptSet ids = route->ids;
    if (ids.is_empty()) continue;
    if (route->flow->upstream == peer) {
      cancel_attempts(*route, ids);
    } else {
      release_window(*route, ids);
      if (is_enabled(Safeguard::kRelayLossReport))
        accept_report(peer, {ids, ResultKind::kLost, peer});
    }
  }
}

}  // namespace alate
