#pragma once

#include <optional>

#include "compiler/top_level/binding_table.h"

// The first send of a cell redirects the owner's references to a read-only copy of the content. A
// *bound copy* is an environment in that copy whose original followed the owner's definitions. To
// make it follow another one, the owner *detaches* the objects that reach it: it gets private
// copies of them, while the cell and its other holders keep the read-only ones.

namespace alate {

struct DetachRequest {
  Value namespace_id;
  std::optional<size_t> binding_index;  ///< Of the redefined variable. Empty stands for all.
  /// If false, only closures and environments are detached, so other data keeps its identity.
  bool includes_data = false;
  /// A migration loses ContentOrigin and CodeLinkage, but not BindingRef::list_bound_copies.
  bool has_migrated = false;
};

struct DetachPlan {
  Redirections replacements;
  /// Each detached data object that points to a detached closure, and the redefined name.
  std::vector<std::pair<Value, Value>> detached_data;
  bool has_bound_copy = false;     ///< Whether the process refers to any, detached or not.
  bool has_attached_data = false;  ///< Whether `includes_data` would have detached more.
};

/// Implements Heap::ReplacementPlanner for the running process.
DetachPlan plan_detachment(Heap& heap, BindingTable bindings, std::span<const Value> roots,
                           const DetachRequest& request);

/// Returns the name of the variable whose definition detached the data `object`, or #f.
Value find_detaching_name(Value object);

}  // namespace alate
