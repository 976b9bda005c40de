// The part of TaskRelay that acts on silent nodes, on slow ranges, and on a drain.
#include <algorithm>
#include <utility>

#include "base/format_count.h"
#include "cluster/tasks/task_relay.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinTickInterval = 4ms;
constexpr Duration kMaxTickInterval = 100ms;
constexpr Duration kMaxTickDelay = 6ms;
/// A longer hold of the node's lock would make this node seem silent to others.
constexpr size_t kMaxAttemptsPerTick = 2048;
constexpr Duration kMaxLinkDelay = 1s;
/// Hedging whole windows of batch work after each brief stall would prolong the stall.
constexpr Duration kMinBatchSilence = 200ms;
/// By then, a short hedge has finished. A longer one is cancelled.
constexpr Duration kRecoveryDelay = 50ms;
/// Far more than attempts should queue on a holder. It also bounds the work that a move discards.
constexpr Duration kRebalancingDelay = 250ms;

}  // namespace

void TaskRelay::schedule_tick() {
  Endpoint& endpoint = services_.endpoint;
  if (routes_.get_size() == 0) unchecked_routes_.clear();
  const Instant now = endpoint.get_now();
  const Duration delay = std::clamp((now - send_time_) / 16, kMinTickInterval, kMaxTickInterval);
  if (routes_.get_size() == 0 || (tick_timer_ != TimerId() && tick_timer_.first <= now + delay))
    return;
  endpoint.cancel_timer(tick_timer_);
  tick_timer_ = endpoint.start_timer(delay, [this] { handle_tick(); });
}

// Each wait is checked once, at its start. A later probe would be delayed by the chunks on a slow
// link, and its hedges would upload them again.
void TaskRelay::check_awaited_nodes() {
  Endpoint& endpoint = services_.endpoint;
  const std::set<NodeId> checked_nodes =
      std::exchange(awaited_nodes_, sender_.list_awaited_nodes());
  for (const NodeId node : awaited_nodes_) {
    if (checked_nodes.contains(node)) continue;
    endpoint.probe_peer(node);
    endpoint.start_timer(std::min(kMinBatchSilence, 4 * peers_.get_probe_timeout()),
                         [this, &endpoint, node, time = endpoint.get_now()] {
                           if (endpoint.has_answered_since(node, time - 1ms)) return;
                           send_time_ = endpoint.get_now();
                           schedule_tick();
                         });
  }
}

void TaskRelay::handle_tick() {
  pacer_.retry_flows();
  // After a stall of this node, the answers may be among the packets that it has not read yet.
  const bool is_on_time =
      services_.endpoint.get_now() - std::exchange(tick_timer_, {}).first < kMaxTickDelay;
  // Under overload, silence is no sign of a failure, and a hedge would be dropped.
  if ((peers_.probe_busy_peers() || has_reported_silence_ || !unchecked_routes_.empty()) &&
      is_on_time && !limiter_.has_waiting_ticket())
    report_silent_hops();
  schedule_tick();
}

// The longer a task has run, the longer a silence it takes to start it again. A hedge of many tasks
// must also outlast the ordinary delays of the network, because it adds to their cause.
Duration TaskRelay::compute_min_silence(const Route& route) const {
  const Duration age = services_.endpoint.get_now() - route.start_time;
  const bool is_costly = route.ids.get_size() > kMaxSmallRouteSize ||
                         (route.executor != kNoNode && route.next_hop != route.executor);
  return std::max((age - 2 * peers_.get_probe_timeout()) / 4,
                  is_costly ? peers_.get_jitter() : Duration::zero());
}

void TaskRelay::report_silent_hops() {
  const Instant now = services_.endpoint.get_now();
  // On a client's slow link, an answer can wait behind the results of other nodes.
  const Duration link_delay = peers_.is_client_link_busy() ? kMaxLinkDelay : Duration::zero();
  if (unchecked_routes_.empty()) {
    has_reported_silence_ = false;
    unchecked_routes_ = list_routes([&](const Route& route) {
      return route.reported_silence > Duration::zero() || peers_.is_silent(route.next_hop);
    });
    std::ranges::reverse(unchecked_routes_);
  }
  for (size_t count = 0; !unchecked_routes_.empty() && count < kMaxAttemptsPerTick;
       unchecked_routes_.pop_back()) {
    Route& route = *unchecked_routes_.back();
    const AttemptSet& ids = route.ids;
    if (route.next_hop == kNoNode || route.next_hop == get_self()) continue;
    count += ids.get_size();
    const Duration silence = peers_.get_overdue_duration(route.next_hop);
    const bool was_reported = route.reported_silence > Duration::zero();
    // The report is repeated, because a hedge may be refused.
    const Duration min_silence =
        was_reported ? 2 * route.reported_silence + kRecoveryDelay : compute_min_silence(route);
    if (silence > Duration::zero()) {
      route.silence_time = now;
      if (silence >= std::max(min_silence, link_delay) &&
          now - route.progress_time >= peers_.get_probe_timeout() &&
          (silence >= kMinBatchSilence || route.flow->service->is_interactive())) {
        route.reported_silence = silence;
        set_silent(route, ids, true);
        queue_report(route.flow, {ids, ResultKind::kSilent, route.next_hop}, false);
      }
    } else if (was_reported && now - route.silence_time >= kRecoveryDelay) {
      route.reported_silence = {};
      set_silent(route, ids, false);
      queue_report(route.flow, {ids, ResultKind::kRecovered, route.next_hop}, false);
    }
    has_reported_silence_ |= route.reported_silence > Duration::zero();
  }
}

// A direct attempt has left the route, so none that has asked its caller for anything moves.
void TaskRelay::schedule_rebalancing(const RoutePtr& route, const TaskPlacement::Piece& piece) {
  const auto rebalance = [this, weak_route = std::weak_ptr(route), holder = piece.unused_holder,
                          holder_count = piece.holder_count] {
    const RoutePtr slow = weak_route.lock();
    // Under overload every range is slow.
    if (!slow || slow->ids.is_empty() || slow->is_direct || limiter_.has_waiting_ticket() ||
        !placement_.has_less_work(holder, slow->executor, slow->flow->level.account))
      return;
    const size_t kept_count = (slow->ids.get_size() + holder_count - 1) / holder_count;
    AttemptSet moved_ids(slow->ids.get_caller(), slow->ids.get_number());
    size_t position = 0;
    slow->ids.visit_ids([&](const AttemptId& id) {
      if (position++ >= kept_count) moved_ids.add_serial(id.task.serial);
    });
    if (!moved_ids.is_empty()) abandon_attempts(*slow, moved_ids, slow->executor);
  };
  services_.endpoint.start_timer(kRebalancingDelay, rebalance);
}

void TaskRelay::abandon_attempts(Route& route, const AttemptSet& ids, NodeId avoided_node) {
  queue_report(route.flow, {ids, ResultKind::kAbandoned, avoided_node}, false);
  cancel_attempts(route, ids);
}

// Attempts that have started become direct by themselves. The caller places the others again.
void TaskRelay::continue_drain(std::vector<std::string>& remaining) {
  const bool has_other_relay = !services_.servers.is_executor(get_self());
  size_t relayed_count = 0;
  for (const RoutePtr& route : list_routes([&](const Route& candidate) {
         return candidate.flow->upstream != get_self() && candidate.next_hop != get_self();
       })) {
    const AttemptSet ids = route->ids;
    relayed_count += ids.get_size();
    if (has_other_relay && services_.endpoint.get_now() - route->start_time > 2 * kDetachmentAge)
      abandon_attempts(*route, ids, get_self());
  }
  for (const auto& [key, flow] : flows_) relayed_count += flow->reports.is_empty() ? 0 : 1;
  if (relayed_count > 0) remaining.push_back(format_count(relayed_count, "relayed task"));
}

}  // namespace alate
