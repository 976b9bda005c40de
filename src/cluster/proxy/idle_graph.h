#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"

namespace alate {

/// The objects of one node that only other nodes keep alive, and that lead to a proxy that nothing
/// else keeps alive. Every unreachable cycle that spans nodes consists of such objects.
struct IdleGraph {
  struct Vertex {
    /// Of a node-bound object or a proxy. `node` is kNoNode for a segment or code.
    GlobalId id{};
    std::vector<uint32_t> targets;  ///< The indexes of the vertices that it refers to.
    /// For an object, the number of each grant to a holder. For a proxy, that of the home's grant.
    std::vector<uint64_t> grant_numbers;

    bool operator==(const Vertex&) const = default;
  };

  void write(ByteWriter& writer) const;
  /// Throws DecodeError, also for a target that is out of range.
  static IdleGraph read(ByteReader& reader);

  /// Identifies the start of the collection that found the graph.
  uint32_t collection_mark = 0;
  std::vector<Vertex> vertices;
};

/// Joins the IdleGraphs of several nodes, and finds the vertices that no root reaches. An object is
/// reachable if one of its grants belongs to no proxy in the graphs, or to a reachable one.
class JoinedIdleGraphs {
 public:
  using GraphMap = std::map<NodeId, std::shared_ptr<const IdleGraph>>;

  explicit JoinedIdleGraphs(GraphMap graphs);

  /// Also marks all that the vertex reaches, on any node.
  void mark_reachable(NodeId node, uint32_t index);
  /// The indexes of the unreachable node-bound objects and proxies, for each node that has any.
  std::map<NodeId, std::vector<uint32_t>> list_unreachable() const;
  /// The vertices of `node` at `indexes`, without their targets.
  IdleGraph select_vertices(NodeId node, const std::vector<uint32_t>& indexes) const;

 private:
  GraphMap graphs_;
  std::map<GlobalId, uint32_t> home_indexes_;
  std::map<NodeId, std::vector<bool>> reachable_flags_;
};

}  // namespace alate
