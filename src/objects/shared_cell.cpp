#include "objects/shared_cell.h"

#include <thread>

#include "data/arithmetic.h"
#include "data/equality.h"
#include "heap/segment.h"
#include "objects/cell_activity.h"
#include "objects/combination.h"
#include "value/error.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// Returns the new content and the result.
std::pair<Value, Value> evaluate_operation(Heap& heap, CellState state,
                                           const Operation& operation) {
  const Value content = state.content;
  if (operation.kind == OperationKind::kWrite) return {operation.first, kUnspecified};
  if (content == kUnbound) return {content, content};
  switch (operation.kind) {
    case OperationKind::kRead:
      return {content, content};
    case OperationKind::kSwap:
      return {operation.first, content};
    case OperationKind::kAdd: {
      if (operation.second == kTrue && !is_number(content)) return {content, kFalse};
      const Value sum = add_numbers(heap, content, operation.first);
      return {sum, sum};
    }
    case OperationKind::kCombine: {
      if (operation.first.is_pair() &&
          get_cdr(operation.first) != Value::from_fixnum(state.version))
        return {content, kFalse};
      const std::span<const Value> operands = spread_values(operation.second);
      return {Combination::decode(operation.first).evaluate(heap, content, operands), kUnspecified};
    }
    case OperationKind::kCompareAndSwap:
      if (!is_equal(heap, content, operation.first)) return {content, kFalse};
      return {operation.second, kTrue};
    case OperationKind::kWriteIfUnchanged:
    case OperationKind::kWriteIfUnchangedOrEqual:
      if (operation.second == Value::from_fixnum(state.version) ||
          (operation.kind == OperationKind::kWriteIfUnchangedOrEqual &&
           is_equal(heap, content, operation.first))) {
        return {operation.first, kTrue};
      }
      return {content, kFalse};
    default:
      throw SchemeError("the operation does not apply to a cell");
  }
}

std::atomic<bool> counts_link_stores = false;
std::atomic<int64_t> link_store_count = 0;

bool may_reach_stub_or_cell(Value content) {
  if (!is_shared_pointer(content)) return false;
  const NodeObject& owner = find_owner(content);
  return is_shared_container(content) ||
         (owner.get_type() == ObjectType::kSegment &&
          static_cast<const Segment&>(owner).may_reach_stub_or_cell());
}

}  // namespace

bool has_written_cell(OperationKind kind, Value result) {
  if (!Operation{kind}.has_effect() || result == kUnbound) return false;
  return kind == OperationKind::kSwap || !result.is_false();
}

CellTransition compute_transition(Heap& heap, CellState state, const Operation& operation) {
  const auto [content, result] = evaluate_operation(heap, state, operation);
  return {{content, state.version + has_written_cell(operation.kind, result)}, result};
}

Value make_shared_result(Heap& heap, OperationKind kind, CellTransition transition) {
  if (!returns_version(kind)) return transition.result;
  return heap.make_pair(transition.result, Value::from_fixnum(transition.state.version));
}

SharedCell& SharedCell::create_from(Value private_cell, std::string_view box_name) {
  const bool is_box = has_type(private_cell, ObjectType::kBox);
  const Value name = is_box ? kFalse : load_slot(private_cell, 1);
  const std::string_view variable_name = is_symbol(name) ? get_symbol_name(name) : "";
  auto* cell = new SharedCell(is_box ? ObjectType::kSharedBox : ObjectType::kSharedVariable,
                              is_box ? box_name : variable_name, is_daemon_running);
  cell->owner_pid_ = running_pid;
  cell->was_read_ = has_read_flag(private_cell);
  cell->was_read_in_interval = get_header(private_cell).has_flag(Header::kReadFlag);
  return *cell;
}

CellState SharedCell::get_state() const {
  while (true) {
    const int64_t version = version_.load(std::memory_order_acquire);
    const Value content = get_content();
    if (version < 0) {
      std::this_thread::yield();
    } else if (version == version_.load(std::memory_order_relaxed)) {
      return {content, version};
    }
  }
}

void SharedCell::store_state(CellState state) {
  mark_if_collecting(state.content);
  get_content();  // Marks the old content, which a reader may have loaded but not marked yet.
  version_.store(-1, std::memory_order_relaxed);
  content_.store(state.content);  // Ordered before the load of counts_link_stores.
  version_.store(state.version, std::memory_order_release);
  if (counts_link_stores && may_reach_stub_or_cell(state.content)) ++link_store_count;
}

int64_t SharedCell::get_link_store_count() {
  if (!counts_link_stores) counts_link_stores = true;
  return link_store_count;
}

bool SharedCell::try_begin_update() {
  const std::lock_guard lock(mutex_);
  return load_successor() == nullptr && !std::exchange(is_updating_, true);
}

void SharedCell::end_update() {
  std::unique_lock lock(mutex_);
  is_updating_ = false;
  const auto callbacks = std::exchange(ready_callbacks_, {});
  lock.unlock();
  for (const auto& callback : callbacks) callback();
}

std::optional<Value> SharedCell::apply(const OperationContext& context,
                                       const Operation& operation) {
  count_cell_operations(*this, 1);
  const std::lock_guard lock(mutex_);
  if (is_updating_ || load_successor() != nullptr) return std::nullopt;
  const CellTransition transition = compute_transition(context.heap, get_state(), operation);
  const Value result = make_shared_result(context.heap, operation.kind, transition);
  const auto [content, version] = transition.state;
  store_state({context.freeze(context.heap, content, *this), version});
  return result;
}

void SharedCell::call_when_ready(std::function<void()>&& callback) {
  {
    const std::lock_guard lock(mutex_);
    if (is_updating_) return ready_callbacks_.push_back(std::move(callback));
  }
  callback();
}

}  // namespace alate
