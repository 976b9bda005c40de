#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"

namespace alate {

/// One task of a map or an `async`, as a part of the scope that all of its tasks form.
struct TaskScope {
  GlobalId get_task() const { return {scope.node, scope.serial + task_index}; }

  friend bool operator==(const TaskScope&, const TaskScope&) = default;
  friend size_t hash_value(const TaskScope& task) { return hash_value(task.get_task()); }

  GlobalId scope;  ///< The id of the first task. Its node, the caller's, is the scope's *home*.
  uint32_t task_index = 0;
};

/// The tasks around a process, outermost first. See shorten_path().
using ScopePath = std::vector<TaskScope>;

}  // namespace alate
