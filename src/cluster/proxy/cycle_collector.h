#pragma once

#include <map>
#include <optional>

#include "cluster/membership/membership.h"
#include "cluster/proxy/idle_graph.h"
#include "cluster/proxy/references.h"
#include "cluster/request_service.h"

namespace alate {

/// Frees unreachable cycles of node-bound objects that span nodes, which reference listing keeps.
///
/// Each node reports its IdleGraph, unless it is empty, to the coordinator: the first live server.
/// The coordinator joins the graphs, asks each node whether its unreachable vertices have been idle
/// since they were found, and has the homes revoke the grants of those that remain unreachable.
///
/// Invariants:
/// 1. A root can come to reach a vertex only through a use of that vertex or of one that leads to
///    it, and a new grant is a use. The IdlePredicate detects every use.
/// 2. Every graph of a round was found before the round began, and is checked after that. So the
///    vertices that pass were all as reported at one instant.
/// 3. A reference in transit is a root: a forwarder's grant pins its proxy, and a home's grant has
/// a
///    number that no proxy has yet.
/// 4. A node that has not reported, or does not answer, makes all that it holds reachable. Stale
///    reports, lost frames and several coordinators therefore only delay collection.
class CycleCollector {
 public:
  /// Tells whether the object or proxy exists, and has not been looked up by id or written to a
  /// payload since the collection with the given IdleGraph::collection_mark began.
  using IdlePredicate = std::function<bool(GlobalId, uint32_t collection_mark)>;

  /// Registers its methods with `requests`. The arguments must outlive it.
  CycleCollector(Endpoint& endpoint, const Membership& membership, RequestService& requests,
                 ReferenceService& references, IdlePredicate is_idle_since);
  CycleCollector(const CycleCollector&) = delete;
  CycleCollector& operator=(const CycleCollector&) = delete;
  ~CycleCollector() { endpoint_.cancel_timer(round_timer_); }

  /// Call it every few seconds with this node's graph. It fills in the grant numbers.
  void report_graph(IdleGraph graph);

 private:
  struct SentReport {
    NodeId coordinator = kNoNode;
    Instant refresh_time;
    std::vector<IdleGraph::Vertex> vertices;
  };

  /// One byte per vertex of `graph`, which is nonzero if the vertex is still idle.
  Bytes check_vertices(const IdleGraph& graph);
  void release_vertices(const IdleGraph& graph);

  // The coordinator's part.
  void handle_report(NodeId source, IdleGraph graph);
  void schedule_round();
  void start_round();
  void finish_round();

  Endpoint& endpoint_;
  const Membership& membership_;
  RequestService& requests_;
  ReferenceService& references_;
  IdlePredicate is_idle_since_;
  SentReport sent_report_;

  JoinedIdleGraphs::GraphMap graphs_;
  std::map<NodeId, Instant> graph_expiries_;
  bool has_new_report_ = false;
  std::optional<JoinedIdleGraphs> round_;
  size_t pending_check_count_ = 0;
  TimerId round_timer_;
};

}  // namespace alate
