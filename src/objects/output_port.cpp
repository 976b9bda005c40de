#include "objects/output_port.h"

#include <fmt/format.h>

#include "value/error.h"

namespace alate {

bool OutputPort::try_write_bytes(const Heap& heap, ByteView bytes, bool may_wait) {
  const std::lock_guard lock(mutex_);
  require_open();
  if (!prepare_append() && may_wait) return false;
  append(heap, bytes);
  return true;
}

ByteView OutputPort::get_operand_bytes(Value operand) {
  if (!BytevectorRef::matches(operand)) throw_type_error(BytevectorRef::kTypeName, operand);
  return get_bytes(BytevectorRef(operand));
}

std::optional<Value> OutputPort::transfer(const OperationContext& context,
                                          const Operation& operation) {
  require_open();
  if (operation.kind == OperationKind::kWriteBytes) {
    if (!prepare_append()) return std::nullopt;
    append(context.heap, get_operand_bytes(operation.first));
  } else if (operation.kind == OperationKind::kFlush) {
    if (!try_flush()) return std::nullopt;
  } else {
    throw_unsupported_operation();
  }
  return kUnspecified;
}

std::optional<Value> MemoryOutputPort::transfer(const OperationContext& context,
                                                const Operation& operation) {
  if (operation.kind != OperationKind::kGetOutput) return OutputPort::transfer(context, operation);
  if (has_flag(kBinary)) return context.heap.make_bytevector(output_);
  return context.heap.make_string(output_);
}

void MemoryOutputPort::save_state(ByteWriter& state) const {
  Port::save_state(state);
  state.write_raw(output_);
}

void MemoryOutputPort::load_state(ByteReader& state) {
  Port::load_state(state);
  output_ = state.get_remaining();
  set_buffer_size(output_.capacity());
}

void MemoryOutputPort::append(const Heap& heap, ByteView bytes) {
  if (const size_t size = output_.size() + bytes.size(); size > output_.capacity()) {
    // The result of get-output-string takes up to four times the space.
    if (size > std::max<size_t>(heap.get_allocation_limit() / 4, 1 << 20)) {
      throw SchemeError(
          ErrorKind::kLimit,
          fmt::format("{} bytes of collected output exceed the available memory", size));
    }
  }
  output_.append(bytes);
  set_buffer_size(output_.capacity());
}

}  // namespace alate
