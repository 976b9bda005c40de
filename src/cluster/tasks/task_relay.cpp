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

#include "cluster/wire_format.h"

namespace alate {
namespace {

/// A flow waits for room once this many of its attempts in a row have found none.
constexpr size_t kMaxBlockedAttemptCount = 64;
/// The caller supplies further attempts to a shorter queue.
constexpr size_t kMinQueueLength = 512;
/// An entry may be cut off from the catalog, so after this long the client looks up the dataset.
constexpr std::chrono::milliseconds kEntryLookupTimeout{200};

}  // namespace

TaskRelay::TaskRelay(const ClusterServices& services, TaskHost& host)
    : services_(services),
      host_(host),
      peers_(services.endpoint, services.membership),
      pacer_(services.endpoint, std::bind_front(&TaskRelay::place_attempts, this)),
      placement_(services, peers_, pacer_),
      limiter_(services.endpoint, services.membership.get_self().thread_count,
               {[this] {
                  return executor_->has_interactive_backlog() ||
                         peers_.are_several_machines_silent();
                },
                std::bind_front(&TaskRelay::place_attempts, this)}),
      sender_(services.endpoint, services.transfer, services.membership.get_self().is_client,
              {[this](const AttemptId& id) { return !routes_.contains(id); },
               std::bind_front(&TaskRelay::adopt_if_pinned, this)}) {
  services.endpoint.register_service(ServiceId::kTaskRelay, *this);
}

void TaskRelay::handle_frame(NodeId source, ByteView payload) {
  ByteReader reader(payload);
  const RelayFrame type = read_enum(reader, RelayFrame::kReports);
  if (type == RelayFrame::kRun) return handle_run(source, reader);
  if (type == RelayFrame::kReports) return handle_reports(source, reader);
  while (!reader.is_at_end()) {
    const AttemptId id = read_full_attempt_id(reader);
    if (type == RelayFrame::kStarted) {
      handle_start(id);
    } else if (type == RelayFrame::kAdopt) {
      caller_->adopt_attempt(id, source, false);
    } else if (const auto entry = routes_.find(id);
               entry != routes_.end() && entry->second.flow->upstream == source) {
      cancel_route(entry);
    }
  }
}

void TaskRelay::handle_run(NodeId source, ByteReader& reader) {
  const Duration service = read_service(reader);
  const auto batch = read_attempt_batch(reader, services_.transfer, source);
  if (batch->first_hop == kNoNode && is_enabled(Safeguard::kSumsPerPath))
    batch->first_hop = get_self();
  std::vector<AttemptRequest> requests;
  size_t byte_count = batch->procedure.bytes.size();
  for (RequestCodec codec(services_.transfer, source); !reader.is_at_end();)
    byte_count += requests.emplace_back(codec.read_request(reader, batch)).argument.bytes.size();
  batch->account = host_.open_account(batch->context, byte_count);
  batch->account->get_service()->inherit_time(service);
  placement_.record_load(get_self(), host_.get_load());
  for (AttemptRequest& request : requests) accept_attempt(source, std::move(request));
}

void TaskRelay::accept_attempt(NodeId source, AttemptRequest request) {
  const auto [entry, is_new] = routes_.try_emplace(request.id);
  if (!is_new) throw DecodeError("task attempt is already running");
  const TaskFlowPtr& flow = obtain_flow(source, *request.batch);
  Route& route = entry->second = {flow, services_.endpoint.get_now(),
                                  compute_window_weight(request), request.needs_start_report};
  route.is_summable = request.hedge_reason != HedgeReason::kStraggler;
  ++flow->route_count;
  ++route_counts_[source];
  request_flush(flow);
  if (request.executor == kNoNode && request.hedge_reason != HedgeReason::kNone &&
      limiter_.has_waiting_ticket()) {
    accept_report(kNoNode, {{request.id}, ResultKind::kAbandoned});
  } else if (source == get_self() || request.executor == kNoNode) {
    // Other tasks may be waiting for a later attempt of an earlier one.
    auto& queue = flow->unplaced_requests;
    flow->blockage = {};
    request.id.number > 1 ? queue.push_front({std::move(request)})
                          : queue.push_back({std::move(request)});
  } else if (request.executor != get_self()) {
    placed_requests_.push_back(std::move(request));
  } else {
    // At once, because the next frame may cancel or resume a pinned attempt.
    set_next_hop(route, get_self());
    executor_->start_attempt(std::move(request));
  }
}

const TaskFlowPtr& TaskRelay::obtain_flow(NodeId upstream, const AttemptBatch& batch) {
  TaskFlowPtr& flow = flows_[{batch.group, upstream, batch.first_hop}];
  if (flow) return flow;
  if (upstream != get_self()) services_.endpoint.watch_peer(upstream);
  return flow = std::make_shared<TaskFlow>(
             TaskFlow{batch.group, upstream, batch.first_hop, batch.account->get_level(),
                      ++flow_count_, services_.endpoint.get_now(),
                      ReportBuffer(batch.is_sum && upstream != get_self() &&
                                   is_enabled(Safeguard::kPartialSums)),
                      batch.is_pinned, batch.account->get_service()});
}

void TaskRelay::request_flush(const TaskFlowPtr& flow) {
  if (std::exchange(flow->needs_flush, true)) return;
  flows_to_flush_.push_back(flow);
  services_.endpoint.request_flush(ServiceId::kTaskRelay);
}

void TaskRelay::handle_flush() {
  for (const TaskFlowPtr& flow : std::exchange(flows_to_flush_, {})) {
    if (!flow->is_deferred && !flow->unplaced_requests.empty()) place_attempts(flow);
    if (flow->is_held && flow->route_count == 0) {  // All of its attempts are cancelled.
      flow->is_held = false;
      place_attempts(flow);
    }
    flow->needs_flush = false;
    flush_reports(flow);
    if (flow->route_count > 0 || flow->needs_flush || !flow->reports.is_empty() ||
        !flow->unplaced_requests.empty())
      continue;
    if (flow->upstream != get_self()) services_.endpoint.unwatch_peer(flow->upstream);
    if (flow->ticket) limiter_.remove_flow(*flow);
    flows_.erase({flow->group, flow->upstream, flow->first_hop});
  }
  forward_placed_attempts();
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
  auto& queue = flow->unplaced_requests;
  Blockage blockage;
  for (size_t blocked_count = 0;
       blocked_count < std::min(queue.size(), kMaxBlockedAttemptCount) && !pacer_.is_step_full();) {
    if (try_place_attempt(flow, queue.front())) {
      queue.pop_front();
      pacer_.count_step_task();
      blocked_count = 0;
      blockage = {};
      if (flow->upstream == get_self() && queue.size() % kMinQueueLength == 0 &&
          queue.size() <= kMinQueueLength)
        caller_->supply_attempts(flow->group.serial);
      continue;
    }
    for (const NodeId node : queue.front().blockage.nodes) blockage.nodes.insert(node);
    blockage.expiry_time = std::min(blockage.expiry_time, queue.front().blockage.expiry_time);
    if (queue.front().request.dataset_name.empty()) break;
    queue.splice(queue.end(), queue, queue.begin());  // Another dataset's holders may have room.
    ++blocked_count;
  }
  // An attempt that was not visited may have other candidates.
  const bool is_complete = queue.size() <= kMaxBlockedAttemptCount ||
                           blockage.nodes.size() >= services_.servers.list_executors().size();
  flow->blockage = is_complete && !pacer_.is_step_full() ? std::move(blockage) : Blockage();
  if (!queue.empty()) return pacer_.defer_flow(flow);
  if (std::exchange(flow->is_deferred, false)) pacer_.remove_flow(*flow);
}

// Returns false if the attempt must wait for room.
bool TaskRelay::try_place_attempt(const TaskFlowPtr& flow, UnplacedAttempt& attempt) {
  using enum TaskPlacement::Outcome;
  if (placement_.is_still_blocked(attempt.blockage, flow->level)) return false;
  AttemptRequest& request = attempt.request;
  const auto entry = routes_.find(request.id);
  if (entry == routes_.end()) return true;
  Route& route = entry->second;
  if (request.hedge_reason == HedgeReason::kStraggler && request.avoided_node == kNoNode) {
    if (const auto first = routes_.find({request.id.task, 1}); first != routes_.end())
      request.avoided_node = first->second.executor;
  }
  const auto [outcome, node] = placement_.place_attempt(request, route.flow->level);
  if (request.hedge_reason != HedgeReason::kNone) {
    if (outcome == kNoRoom || outcome == kNoCandidate || !admit_hedge(request.hedge_reason)) {
      accept_report(kNoNode, {{request.id}, ResultKind::kAbandoned});
      return true;
    }
  } else if (outcome == kNoRoom) {
    placement_.record_blockage(attempt, flow->level);
    return false;
  } else if (outcome == kNoCandidate) {
    handle_missing_candidate(flow, std::move(request));
    return true;
  } else {
    hedge_budget_.record_attempt();
  }
  send_start_report(request.id, route);
  route.window = {route.flow->level, node, outcome == kEntry};
  request.needs_start_report = pacer_.add_attempt(*route.window, route.weight);
  if (outcome == kEntry) {
    set_next_hop(route, node);
    sender_.add_request(node, std::move(request));
  } else {
    set_route_executor(route, request.executor = node);
    placed_requests_.push_back(std::move(request));
  }
  return true;
}

// The tasks of one machine that stays silent are moved rather than duplicated.
bool TaskRelay::admit_hedge(HedgeReason reason) {
  if (reason == HedgeReason::kStraggler && peers_.is_client_link_busy()) return false;
  return hedge_budget_.admit_hedge(reason) ||
         (reason == HedgeReason::kLongSilence && !peers_.are_several_machines_silent());
}

void TaskRelay::handle_missing_candidate(const TaskFlowPtr& flow, AttemptRequest request) {
  const auto report_failure = [this, id = request.id](const Failure& failure) {
    accept_report(kNoNode, {.ids = {id}, .kind = ResultKind::kUnplaced, .failure = failure});
  };
  const std::string name = request.dataset_name;
  if (const NodeId node = request.executor; node != kNoNode) {
    return report_failure({FailureKind::kNodeDownNotApplied,
                           "node " + services_.membership.get_name(node) + " is down", node});
  }
  if (name.empty())
    return report_failure({FailureKind::kNodeDownNotApplied, "no server is reachable"});
  if (std::exchange(request.is_location_fresh, true))
    return report_failure(make_holders_lost_failure(name, kNoNode));
  // The lookup can wait for a node that has failed, so a loss does not wait for the lookup.
  if (request.avoided_node != kNoNode && services_.locator.find_record(name))
    report_failure(make_holders_lost_failure(name, kNoNode));
  // An entry may be cut off from the catalog although its caller is not.
  const bool is_entry = flow->upstream != get_self();
  const auto return_to_caller = [=, this, id = request.id] {
    accept_report(kNoNode, {{id}, ResultKind::kMisplaced, get_self(), name});
  };
  const TimerId lookup_timer =
      is_entry ? services_.endpoint.start_timer(kEntryLookupTimeout, return_to_caller) : TimerId();
  services_.locator.refresh_location(
      name, [=, this, request = std::move(request)](const std::optional<Failure>& failure) {
        services_.endpoint.cancel_timer(lookup_timer);
        if (is_entry && failure && failure->kind == FailureKind::kNodeDownNotApplied)
          return return_to_caller();
        if (failure) return report_failure(*failure);
        if (!routes_.contains(request.id)) return;
        flow->unplaced_requests.push_back({request});
        flow->blockage = {};
        request_flush(flow);
      });
}

void TaskRelay::forward_placed_attempts() {
  std::vector<AttemptRequest> requests = std::exchange(placed_requests_, {});
  // Only the node that has placed an attempt, and so has a window for it, plans its path.
  const auto may_use_relay = [&](const AttemptRequest& request, const Route& route) {
    return route.window && !request.batch->is_pinned && request.executor != get_self() &&
           request.id.number == 1 && !services_.servers.is_on_client();
  };
  std::set<NodeId> executors;
  for (const AttemptRequest& request : requests) {
    if (executors.contains(request.executor)) continue;
    const auto entry = routes_.find(request.id);
    if (entry != routes_.end() && may_use_relay(request, entry->second) &&
        !peers_.is_silent(request.executor) && !peers_.is_degraded(request.executor))
      executors.insert(request.executor);
  }
  const std::map<NodeId, NodeId> relays = plan_relay_tree(executors);
  for (AttemptRequest& request : requests) {
    const auto entry = routes_.find(request.id);
    if (entry == routes_.end()) continue;
    const auto relay = relays.find(request.executor);
    const NodeId next_hop = relay != relays.end() && may_use_relay(request, entry->second)
                                ? relay->second
                                : request.executor;
    set_next_hop(entry->second, next_hop);
    if (next_hop == get_self()) {
      adopt_if_pinned(request);
      executor_->start_attempt(std::move(request));
    } else {
      sender_.add_request(next_hop, std::move(request));
    }
  }
}

void TaskRelay::set_route_executor(Route& route, NodeId executor) {
  const uint64_t account = route.flow->level.account;
  if (route.executor != kNoNode) placement_.count_attempts(route.executor, account, -1);
  route.executor = executor;
  if (executor != kNoNode) placement_.count_attempts(executor, account, 1);
}

void TaskRelay::set_next_hop(Route& route, NodeId next_hop) {
  TaskFlow& flow = *route.flow;
  if (next_hop == get_self()) {
    ++flow.local_route_count;
    placement_.add_local_attempt(flow.level);
  } else if (next_hop != kNoNode) {
    peers_.add_attempt(next_hop, !flow.is_pinned);
  }
  if (route.next_hop == get_self()) {
    --flow.local_route_count;
    placement_.remove_local_attempt(flow.level);
  } else if (route.next_hop != kNoNode) {
    peers_.remove_attempt(route.next_hop, !flow.is_pinned);
  }
  if (next_hop != kNoNode) ++route_counts_[next_hop];
  if (route.next_hop != kNoNode) decrement_route_count(route.next_hop);
  route.next_hop = next_hop;
}

void TaskRelay::decrement_route_count(NodeId node) {
  if (--route_counts_.at(node) == 0) route_counts_.erase(node);
}

void TaskRelay::adopt_if_pinned(const AttemptRequest& request) {
  if (request.batch->is_pinned)
    caller_->adopt_attempt(request.id, request.executor, request.batch->is_permitted);
}

bool TaskRelay::make_route_direct(const AttemptId& id, NodeId executor) {
  const auto entry = routes_.find(id);
  if (entry == routes_.end()) return false;
  Route& route = entry->second;
  route.is_direct = true;
  if (route.next_hop != executor) release_window(route);  // Its start report may be lost.
  set_route_executor(route, executor);
  set_next_hop(route, executor);
  return true;
}

void TaskRelay::remove_attempt(const AttemptId& id) {
  if (const auto entry = routes_.find(id); entry != routes_.end()) cancel_route(entry);
}

void TaskRelay::cancel_route(RouteMap::iterator entry) {
  const AttemptId id = entry->first;
  const NodeId next_hop = entry->second.is_direct ? kNoNode : entry->second.next_hop;
  erase_route(entry);
  if (next_hop == get_self()) {
    executor_->cancel_relayed_attempt(id);
  } else if (next_hop != kNoNode) {
    sender_.add_id(next_hop, RelayFrame::kCancel, id);
  }
}

void TaskRelay::erase_route(RouteMap::iterator entry) {
  Route& route = entry->second;
  release_window(route);
  set_route_executor(route, kNoNode);
  set_next_hop(route, kNoNode);
  set_silent(route, false);
  --route.flow->route_count;
  decrement_route_count(route.flow->upstream);
  request_flush(route.flow);
  routes_.erase(entry);
}

void TaskRelay::handle_epoch_end(NodeId peer) {
  sender_.handle_epoch_end(peer);
  if (const auto ids = detached_ids_.extract(peer)) report_adoptions(ids.mapped(), false);
  if (!route_counts_.contains(peer)) return;
  std::vector<AttemptId> orphaned_ids;
  std::vector<AttemptId> lost_ids;
  for (auto& [id, route] : routes_) {
    if (route.flow->upstream == peer) {
      orphaned_ids.push_back(id);
    } else if (route.next_hop == peer) {
      release_window(route);
      if (is_enabled(Safeguard::kRelayLossReport)) lost_ids.push_back(id);
    }
  }
  for (const AttemptId& id : orphaned_ids) remove_attempt(id);
  for (const AttemptId& id : lost_ids) accept_report(peer, {{id}, ResultKind::kLost, peer});
}

}  // namespace alate
