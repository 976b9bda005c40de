// The part of TaskRelay that keeps its routes, and the counts and windows that follow from them.
#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <utility>

#include "cluster/tasks/task_relay.h"

namespace alate {

TaskRelay::RoutePtr TaskRelay::find_route(AttemptRange& range) {
  const auto parts = routes_.select_parts(range.list_ids());
  if (parts.empty()) return nullptr;
  const auto& [route, ids] = parts.front();
  if (ids.get_size() < range.elements.size()) {
    std::erase_if(range.elements, [&live_ids = ids](const RangeElement& element) {
      return !live_ids.has_serial(element.serial);
    });
  }
  return route;
}

TaskRelay::RoutePtr TaskRelay::find_earlier_route(const AttemptId& id) const {
  // Each refused hedge has used a number, so the first attempt may be far behind.
  constexpr uint32_t kMaxDistance = 16;
  for (uint32_t number = id.number - 1; number > 1 && id.number - number <= kMaxDistance;
       --number) {
    if (RoutePtr route = routes_.find_value({id.task, number})) return route;
  }
  return routes_.find_value({id.task, 1});
}

void TaskRelay::add_route(const RoutePtr& route) {
  routes_.insert_attempts(route->ids, route);
  route->flow->route_count += route->ids.get_size();
  ++route_counts_[route->flow->upstream];
}

TaskRelay::RoutePtr TaskRelay::split_route(const RoutePtr& route, const AttemptSet& ids) {
  if (ids.get_size() == route->ids.get_size()) {
    release_window(*route, ids);
    return route;
  }
  auto part = std::make_shared<Route>(
      Route{route->flow, route->start_time, ids, route->needs_start_report, route->is_summable});
  part->reported_silence = route->reported_silence;
  part->silence_time = route->silence_time;
  remove_from_route(*route, ids);
  add_route(part);
  return part;
}

void TaskRelay::remove_from_route(Route& route, const AttemptSet& ids) {
  release_window(route, ids);
  set_silent(route, ids, false);
  count_attempts(route, -static_cast<int>(ids.get_size()));
  route.flow->route_count -= ids.get_size();
  route.ids.remove_attempts(ids);
  request_flush(route.flow);
  if (route.ids.is_empty()) {
    set_next_hop(route, kNoNode);
    decrement_route_count(route.flow->upstream);
  }
  routes_.erase_attempts(ids);
}

void TaskRelay::count_attempts(const Route& route, int change) {
  TaskFlow& flow = *route.flow;
  if (change == 0) return;
  if (route.executor != kNoNode)
    placement_.count_attempts(route.executor, flow.level.account, change);
  if (route.next_hop != get_self()) return;
  flow.local_route_count += change;
  placement_.count_local_attempts(flow.level, change);
}

void TaskRelay::set_route_executor(Route& route, NodeId executor) {
  const auto size = static_cast<int>(route.ids.get_size());
  const uint64_t account = route.flow->level.account;
  if (route.executor == executor) return;
  if (route.executor != kNoNode) placement_.count_attempts(route.executor, account, -size);
  route.executor = executor;
  placement_.count_attempts(executor, account, size);
}

void TaskRelay::set_next_hop(Route& route, NodeId next_hop) {
  TaskFlow& flow = *route.flow;
  const NodeId previous = std::exchange(route.next_hop, next_hop);
  if (previous == next_hop) return;
  if (const auto size = static_cast<int>(route.ids.get_size());
      size != 0 && (next_hop == get_self() || previous == get_self())) {
    const int change = next_hop == get_self() ? size : -size;
    flow.local_route_count += change;
    placement_.count_local_attempts(flow.level, change);
  }
  if (next_hop != kNoNode) {
    if (next_hop != get_self()) peers_.add_attempt(next_hop, !flow.is_pinned);
    ++route_counts_[next_hop];
  }
  if (previous != kNoNode) {
    if (previous != get_self()) peers_.remove_attempt(previous, !flow.is_pinned);
    decrement_route_count(previous);
  }
}

void TaskRelay::decrement_route_count(NodeId node) {
  if (--route_counts_.at(node) == 0) route_counts_.erase(node);
}

void TaskRelay::release_window(Route& route, const AttemptSet& ids) {
  if (!route.window) return;
  const size_t previous_count = route.unstarted_ids.get_size();
  route.unstarted_ids.remove_attempts(ids);
  const size_t count = previous_count - route.unstarted_ids.get_size();
  if (count == 0) return;
  const size_t byte_count = route.window_byte_count * count / previous_count;
  route.window_byte_count -= byte_count;
  pacer_.adapt_window(*route.window, count, services_.endpoint.get_now() - route.placement_time,
                      peers_.get_probe_timeout());
  pacer_.remove_attempts(*route.window, {count, byte_count});
  if (route.unstarted_ids.is_empty()) route.window.reset();
}

void TaskRelay::set_silent(Route& route, const AttemptSet& ids, bool is_silent) {
  if (!is_silent && route.silent_ids.is_empty()) return;
  // A sum that included these attempts would be discarded whole if one of their hedges won.
  if (is_silent) route.is_summable = false;
  route.flow->silent_route_count -= route.silent_ids.get_size();
  is_silent ? route.silent_ids.add_attempts(ids) : route.silent_ids.remove_attempts(ids);
  route.flow->silent_route_count += route.silent_ids.get_size();
}

std::vector<TaskRelay::RoutePtr> TaskRelay::list_routes(
    const std::function<bool(const Route&)>& matches) const {
  std::vector<RoutePtr> routes;
  boost::unordered_flat_set<const Route*> listed_routes;
  routes_.visit_values([&](const RoutePtr& route) {
    // A route with one block is visited once.
    if (matches(*route) &&
        (route->ids.get_blocks().size() == 1 || listed_routes.insert(route.get()).second))
      routes.push_back(route);
  });
  return routes;
}

}  // namespace alate
