#pragma once

#include <boost/container/flat_set.hpp>
#include <deque>
#include <map>
#include <optional>
#include <set>

#include "base/scope.h"
#include "cluster/scopes/scope_frames.h"

namespace alate {

class CancellationRelay;

/// A path that is shorter than this is complete.
inline constexpr size_t kMaxCompletePathSize = 32;

/// Call on the path of a caller on `home`, to which the new scope will be appended. From a long one
/// it removes and returns the innermost scope with that home, which the new scope then stands for.
/// So a path has at most one entry per node beyond kMaxCompletePathSize. The outermost one stays.
std::optional<TaskScope> shorten_path(ScopePath& path, NodeId home);

/// The scopes whose home is this node, by their serials, and the nodes that hold each.
///
/// Invariants:
/// 1. A registered holder gets each change, or the end of its epoch, and then registers again.
/// 2. A scope that stands for another is open at least as long as that, and is cancelled with it.
/// 3. A scope without a record is closed, and none of its processes is cancelled.
class ScopeHome {
 public:
  ScopeHome(Endpoint& endpoint, CancellationRelay& relay) : endpoint_(endpoint), relay_(relay) {}

  /// `enclosing` is a result of shorten_path().
  void open_scope(uint64_t serial, bool is_map, std::optional<TaskScope> enclosing);
  /// The map or `async` has ended. Unless `may_have_members`, it has permitted no attempt, and so
  /// leaves no record. A later call can only widen the cancellation of a scope that is still open.
  void end_scope(uint64_t serial, const CancelledTasks& cancelled_tasks, bool may_have_members);
  /// Ends the scope after kCancellationLifetime, unless end_scope() is called earlier.
  void end_scope_later(uint64_t serial);

  void register_holder(NodeId holder, uint64_t serial);
  size_t get_open_count() const { return open_scopes_.size(); }

 private:
  struct OpenScope {
    bool is_map = false;
    bool has_ended = false;
    ScopeState state = ScopeState::kOpen;
    boost::container::flat_set<NodeId> holders;
    std::optional<TaskScope> enclosing;
    std::set<uint64_t> nested_serials;  // Of the scopes whose `enclosing` this is.
    TimerId end_timer;
  };

  const CancelledTasks& find_cancelled_tasks(uint64_t serial) const;
  /// Returns whether that has cancelled further tasks.
  bool record_cancellation(uint64_t serial, const CancelledTasks& cancelled_tasks);
  /// Derives the state of a scope and of those nested in it, and tells their holders.
  void update_scopes(uint64_t serial, bool is_newly_cancelled);
  ScopeState compute_state(uint64_t serial, const OpenScope& scope) const;
  void send_status(NodeId holder, uint64_t serial, ScopeState state);

  Endpoint& endpoint_;
  CancellationRelay& relay_;
  std::map<uint64_t, OpenScope> open_scopes_;
  std::map<uint64_t, CancelledTasks> cancellations_;
  std::deque<std::pair<Instant, uint64_t>> cancellation_times_;
};

}  // namespace alate
