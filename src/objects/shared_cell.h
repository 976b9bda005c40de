#pragma once

#include <mutex>
#include <vector>

#include "objects/bound_object.h"
#include "objects/cell_registry.h"

namespace alate {

/// A box or an assigned variable that has never been sent: a heap object whose slot 0 is its
/// content.
inline bool is_private_cell(Value value) {
  return has_type(value, ObjectType::kBox) || has_type(value, ObjectType::kVariable);
}

/// Replaces Header::kReadFlag at the start of a read interval, until the cell is read again; see
/// builtins/race_checks/read_intervals.cpp. The bit is otherwise used only on frames.
inline constexpr uint64_t kEarlierReadFlag = Header::kVerifiedFlag;
inline constexpr uint64_t kReadFlags = Header::kReadFlag | kEarlierReadFlag;

/// Whether `cell` is a private cell that has been read.
inline bool has_read_flag(Value cell) {
  return is_private_cell(cell) && get_header(cell).has_flag(kReadFlags);
}

/// A SharedCell or its proxy.
inline bool is_shared_cell(Value value) {
  return has_type(value, ObjectType::kSharedBox) || has_type(value, ObjectType::kSharedVariable);
}

/// A shared cell or weak table, whose procedures follow the definitions of their callers.
inline bool is_shared_container(Value value) {
  return is_shared_cell(value) || has_type(value, ObjectType::kWeakTable);
}

struct CellState {
  Value content;
  int64_t version = 0;  ///< The number of writes since the cell was shared.
};

/// What a cell operation does.
struct CellTransition {
  CellState state;
  Value result;
};
/// The result is kUnbound if the operation reads a variable before its definition. Throws
/// SchemeError.
CellTransition compute_transition(Heap& heap, CellState state, const Operation& operation);
/// Whether `kind` applies to cells. A shared one returns (result . version).
inline bool returns_version(OperationKind kind) {
  return kind == OperationKind::kRead || kind == OperationKind::kSwap ||
         kind == OperationKind::kAdd || kind == OperationKind::kWrite ||
         kind == OperationKind::kCombine || kind == OperationKind::kCompareAndSwap ||
         kind == OperationKind::kWriteIfUnchanged ||
         kind == OperationKind::kWriteIfUnchangedOrEqual;
}
/// The result of `transition` as a shared cell returns it; see returns_version.
Value make_shared_result(Heap& heap, OperationKind kind, CellTransition transition);
/// Whether the cell operation that returned `result` has incremented the version.
bool has_written_cell(OperationKind kind, Value result);

/// A cell that has been sent, at its home. Its content is read-only, and it outlives the process
/// that made it. Once it has a successor it refuses writers, who then find that.
class SharedCell final : public BoundObject {
 public:
  /// Returns the replacement for `private_cell`. Its content is #f until initialize is called. A
  /// box takes `box_name` for messages.
  static SharedCell& create_from(Value private_cell, std::string_view box_name = {});

  /// Whether this thread is running a daemon or a job, whose cells a drain moves.
  static inline thread_local constinit bool is_daemon_running = false;

  /// The process that this thread is running, or last ran.
  static inline thread_local constinit Value running_pid = kFalse;

  /// Increases after a cell of this node gets a content that may reach a stub or a cell.
  /// Counting starts at the first call.
  static int64_t get_link_store_count();

  SharedCell(ObjectType type, std::string_view name, bool is_movable = false)
      : BoundObject(type, 0, name), is_movable_(is_movable) {}

  bool is_movable() const override { return is_movable_; }

  bool was_shared_by(Value pid) const { return owner_pid_ == pid; }
  bool was_shared_by_running_process() const { return was_shared_by(running_pid); }
  /// Whether the running process shared this cell after it had read it.
  bool was_read_before_sharing() const { return was_read_ && was_shared_by_running_process(); }

  /// Whether that read was in the innermost read interval. Only for the process that shared it.
  bool was_read_in_interval = false;

  /// `frozen` is a shared pointer or no pointer.
  void initialize(Value frozen) { store_state({frozen}); }
  Value get_content() const {
    const Value content = content_.load(std::memory_order_acquire);
    mark_if_collecting(content);
    return content;
  }
  /// Returns a content and its version, without a lock.
  CellState get_state() const;

  /// Excludes other writers until end_update, or returns false if another update is in progress.
  /// Reads continue, and take effect before the update.
  bool try_begin_update();
  /// Only during an update. The content must be frozen.
  void store_state(CellState state);
  void end_update();

  std::optional<Value> apply(const OperationContext& context, const Operation& operation) override;
  void call_when_ready(std::function<void()>&& callback) override;
  void trace() const override {
    BoundObject::trace();
    get_content();
  }

 private:
  const bool is_movable_;
  Value owner_pid_ = kAbsent;  ///< Constant once the cell is shared, as is was_read_.
  bool was_read_ = false;
  std::atomic<Value> content_ = kFalse;
  std::atomic<int64_t> version_ = 0;  ///< Negative during store_state, as in a sequence lock.
  std::mutex mutex_;                  ///< Guards stores and the members below.
  bool is_updating_ = false;
  std::vector<std::function<void()>> ready_callbacks_;
  CellRegistration registration_{get_id()};
};

}  // namespace alate
