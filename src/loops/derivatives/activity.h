#pragma once

#include <boost/container/static_vector.hpp>

#include "loops/translation/graph.h"

namespace alate::loops {

/// Finds the nodes of a Graph that may have a derivative, which are *active*.
///
/// Only float arithmetic, selects, phis and private memory pass a derivative on. Any other use of
/// an active node, such as tagging it, *loses* it, and so does each use of that result. A loop must
/// not be compiled if it needs a node that has lost a derivative.
class Activity {
 public:
  explicit Activity(const Graph& graph);

  bool is_active(NodeId id) const {
    return get_kind(id) == Kind::kPrivateWord || get_kind(id) == Kind::kActive;
  }
  /// Throws Unsupported if `id`, which may be kNoNode, has lost a derivative.
  void require_intact(NodeId id) const;
  /// Also throws if it is active, for a use that cannot record that.
  void require_plain(NodeId id) const;
  bool has_active_private_memory() const { return has_active_private_memory_; }

  /// The node with the TapeNode of `id` if that is an imported float, and otherwise kNoNode.
  NodeId find_tape_node(NodeId id) const;
  /// The active nodes from which the active `id` gets its derivative. An import has none.
  boost::container::static_vector<NodeId, 2> list_sources(NodeId id) const;

 private:
  enum class Kind : uint8_t {
    kPlain,
    kPrivateWord,  ///< An active float, or else any word that a lane has stored.
    kActive,
    kLost,
  };

  Kind get_kind(NodeId id) const {
    id = graph_.resolve_copies(id);
    return id == kNoNode || id >= std::ssize(kinds_) ? Kind::kPlain : kinds_[id];
  }
  Kind infer_kind(NodeId id) const;

  const Graph& graph_;
  std::vector<Kind> kinds_;
  bool has_active_private_memory_ = false;
};

}  // namespace alate::loops
