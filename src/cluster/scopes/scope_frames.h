#pragma once

#include <algorithm>
#include <vector>

#include "cluster/service_frames.h"

namespace alate {

/// A node keeps a cancellation, or waits for one, for this long.
inline constexpr std::chrono::hours kCancellationLifetime{24};

/// The tasks of a scope whose processes must not run. It grows from none to some to all.
struct CancelledTasks {
  static CancelledTasks make_all() { return {{0}}; }

  bool is_empty() const { return boundaries.empty(); }
  bool is_all() const { return boundaries.size() == 1 && boundaries.front() == 0; }
  bool has_task(uint32_t index) const {
    return (std::ranges::upper_bound(boundaries, index) - boundaries.begin()) % 2 == 1;
  }
  /// Call for ascending indexes. Later tasks are treated like this one.
  void append_task(uint32_t index, bool is_cancelled) {
    if (is_cancelled != (boundaries.size() % 2 == 1)) boundaries.push_back(index);
  }
  /// Adopts `other` if that is a later stage, and returns whether it is.
  bool advance_to(const CancelledTasks& other) {
    if (other.is_empty() || is_all() || !(is_empty() || other.is_all())) return false;
    boundaries = other.boundaries;
    return true;
  }

  /// The ascending indexes at which runs of cancelled and of other tasks begin in turn.
  std::vector<uint32_t> boundaries;
};

enum class ScopeState : uint8_t {
  kClosed,      ///< No further task of it will be cancelled.
  kOpen,        ///< It may be cancelled.
  kRunningMap,  ///< As kOpen, and the loss of its home cancels it.
};
constexpr ScopeState get_last_enumerator(ScopeState /*type*/) { return ScopeState::kRunningMap; }

/// To a home: the sender needs a ScopeStatusFrame now, and after each change in this epoch.
struct RegisterScopeFrame {
  Varint serial;
};

/// From any node but the home, only `cancelled_tasks` counts.
struct ScopeStatusFrame {
  GlobalId scope;
  ScopeState state = ScopeState::kClosed;
  CancelledTasks cancelled_tasks;
};

/// From a home to a server: `holder` may have missed `status`, which has a cancellation.
struct RelayCancellationFrame {
  NodeId holder = kNoNode;
  ScopeStatusFrame status;
};

using ScopeFrames =
    ServiceFrames<ServiceId::kScopes, RegisterScopeFrame, ScopeStatusFrame, RelayCancellationFrame>;

}  // namespace alate
