#include "cluster/proxy/cycle_collector.h"

#include "cluster/proxy/proxy_frames.h"

namespace alate {
namespace {

/// Reports that arrive within this time share a round.
constexpr std::chrono::milliseconds kRoundDelay{250};
/// An unchanged graph is reported again after this time, which also repeats a failed round.
constexpr std::chrono::seconds kRefreshInterval{30};
constexpr std::chrono::seconds kGraphLifetime = 3 * kRefreshInterval;

}  // namespace

CycleCollector::CycleCollector(Endpoint& endpoint, const Membership& membership,
                               RequestService& requests, ReferenceService& references,
                               IdlePredicate is_idle_since)
    : endpoint_(endpoint),
      membership_(membership),
      requests_(requests),
      references_(references),
      is_idle_since_(std::move(is_idle_since)) {
  requests.register_method<ReportIdleGraphRequest>([this](auto request, auto respond) {
    handle_report(respond.get_requester(), std::move(request.graph));
    respond();
  });
  requests.register_method<CheckIdleVerticesRequest>(
      [this](const auto& request, auto respond) { respond(check_vertices(request.graph)); });
  requests.register_method<ReleaseIdleVerticesRequest>([this](const auto& request, auto respond) {
    release_vertices(request.graph);
    respond();
  });
}

void CycleCollector::report_graph(IdleGraph graph) {
  if (membership_.get_servers().empty() ||
      (graph.vertices.empty() && sent_report_.vertices.empty()))
    return;
  references_.fill_grant_numbers(graph);
  const NodeId coordinator = membership_.get_servers().front()->id;
  if (coordinator == sent_report_.coordinator && endpoint_.get_now() < sent_report_.refresh_time &&
      graph.vertices == sent_report_.vertices) {
    return;
  }
  ReportIdleGraphRequest request{std::move(graph)};
  requests_.send_request(coordinator, request);
  sent_report_ = {coordinator, endpoint_.get_now() + kRefreshInterval,
                  std::move(request.graph.vertices)};
}

Bytes CycleCollector::check_vertices(const IdleGraph& graph) {
  Bytes idle_flags;
  for (const IdleGraph::Vertex& vertex : graph.vertices) {
    const bool is_idle = is_idle_since_(vertex.id, graph.collection_mark);
    if (!is_idle) sent_report_.refresh_time = {};  // Only a report with a later mark can pass.
    idle_flags.push_back(static_cast<char>(is_idle));
  }
  return idle_flags;
}

// A request whose outcome was reported as unknown may have been applied since the check.
void CycleCollector::release_vertices(const IdleGraph& graph) {
  if (check_vertices(graph).find('\0') != Bytes::npos) return;
  std::set<uint64_t> grant_numbers;
  for (const IdleGraph::Vertex& vertex : graph.vertices) {
    if (vertex.id.node != endpoint_.get_node_id()) continue;
    grant_numbers.insert(vertex.grant_numbers.begin(), vertex.grant_numbers.end());
  }
  references_.revoke_grants(grant_numbers);
}

void CycleCollector::handle_report(NodeId source, IdleGraph graph) {
  graphs_[source] = std::make_shared<IdleGraph>(std::move(graph));
  graph_expiries_[source] = endpoint_.get_now() + kGraphLifetime;
  has_new_report_ = true;
  schedule_round();
}

void CycleCollector::schedule_round() {
  if (!has_new_report_ || round_ || round_timer_ != TimerId{}) return;
  round_timer_ = endpoint_.start_timer(kRoundDelay, [this] { start_round(); });
}

void CycleCollector::start_round() {
  round_timer_ = {};
  has_new_report_ = false;
  std::erase_if(graph_expiries_,
                [this](const auto& entry) { return entry.second <= endpoint_.get_now(); });
  std::erase_if(graphs_,
                [this](const auto& entry) { return !graph_expiries_.contains(entry.first); });

  const auto candidates = round_.emplace(graphs_).list_unreachable();
  pending_check_count_ = candidates.size();
  if (candidates.empty()) return round_.reset();
  for (const auto& entry : candidates) {
    const auto handle_reply = [this, entry](std::optional<TrailingView> idle_flags) {
      const auto& [node, indexes] = entry;
      const bool is_valid = idle_flags && idle_flags->size() == indexes.size();
      for (size_t position = 0; position < indexes.size(); ++position) {
        if (!is_valid || (*idle_flags)[position] == 0)
          round_->mark_reachable(node, indexes[position]);
      }
      if (--pending_check_count_ == 0) finish_round();
    };
    requests_.send_request(
        entry.first, CheckIdleVerticesRequest{round_->select_vertices(entry.first, entry.second)},
        handle_reply);
  }
}

void CycleCollector::finish_round() {
  for (const auto& [node, indexes] : round_->list_unreachable()) {
    requests_.send_request(node,
                           ReleaseIdleVerticesRequest{round_->select_vertices(node, indexes)});
  }
  round_.reset();
  schedule_round();
}

}  // namespace alate
