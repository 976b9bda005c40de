#include "objects/shared_cell.h"

#include "data/arithmetic.h"
#include "data/equality.h"
#include "objects/cell_activity.h"
#include "objects/combination.h"
#include "value/error.h"
#include "value/symbol.h"

namespace alate {

CellTransition compute_transition(Heap& heap, Value content, const Operation& operation) {
  if (content == kUnbound && operation.kind != OperationKind::kWrite) return {content, content};
  switch (operation.kind) {
    case OperationKind::kRead:
      return {content, content};
    case OperationKind::kWrite:
      return {operation.first, kUnspecified};
    case OperationKind::kSwap:
      return {operation.first, content};
    case OperationKind::kAdd: {
      const Value sum = add_numbers(heap, content, operation.first);
      return {sum, sum};
    }
    case OperationKind::kCombine: {
      const std::span<const Value> operands = spread_values(operation.second);
      return {Combination::decode(operation.first).evaluate(heap, content, operands), kUnspecified};
    }
    case OperationKind::kCompareAndSwap:
      if (!is_equal(heap, content, operation.first)) return {content, kFalse};
      return {operation.second, kTrue};
    default:
      throw SchemeError("the operation does not apply to a cell");
  }
}

SharedCell& SharedCell::create_from(Value private_cell, std::string_view box_name) {
  if (has_type(private_cell, ObjectType::kBox))
    return *new SharedCell(ObjectType::kSharedBox, box_name);
  const Value name = load_slot(private_cell, 1);
  return *new SharedCell(ObjectType::kSharedVariable, is_symbol(name) ? get_symbol_name(name) : "");
}

void SharedCell::store_content(Value frozen) {
  mark_if_collecting(frozen);
  get_content();  // Marks the old content, which a reader may have loaded but not marked yet.
  content_.store(frozen, std::memory_order_release);
}

bool SharedCell::try_begin_update() {
  const std::lock_guard lock(mutex_);
  return !std::exchange(is_updating_, true);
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
  if (operation.kind == OperationKind::kRead) return get_content();
  const std::lock_guard lock(mutex_);
  if (is_updating_) return std::nullopt;
  const auto [content, result] = compute_transition(context.heap, get_content(), operation);
  store_content(context.freeze(context.heap, content, *this));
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
