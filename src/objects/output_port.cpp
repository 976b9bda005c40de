#include "objects/output_port.h"

#include <fmt/format.h>

#include "value/error.h"

namespace alate {

void OutputPort::write_bytes(const Heap& heap, ByteView bytes) {
  const std::lock_guard lock(mutex_);
  require_open();
  append(heap, bytes);
}

ByteView OutputPort::get_operand_bytes(Value operand) {
  if (!BytevectorRef::matches(operand)) throw_type_error(BytevectorRef::kTypeName, operand);
  return get_bytes(BytevectorRef(operand));
}

std::optional<Value> OutputPort::transfer(const OperationContext& context,
                                          const Operation& operation) {
  require_open();
  if (operation.kind == OperationKind::kWriteBytes) {
    append(context.heap, get_operand_bytes(operation.first));
  } else if (operation.kind == OperationKind::kFlush) {
    flush();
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

FileOutputPort& FileOutputPort::open(const std::string& path, bool is_binary) {
  std::FILE* file = std::fopen(path.c_str(), "we");
  if (file == nullptr) throw_file_error("create", path);
  count_external_allocation(kFileDescriptorCost);
  return *new FileOutputPort(file, path, is_binary);
}

FileOutputPort::~FileOutputPort() {
  if (file_ != nullptr) std::fclose(file_);
}

bool FileOutputPort::append_single_byte(char byte) {
  if (!is_open()) return false;
  if (putc_unlocked(byte, file_) == EOF) throw_system_error("write to");
  return true;
}

void FileOutputPort::append(const Heap&, ByteView bytes) {
  if (fwrite_unlocked(bytes.data(), 1, bytes.size(), file_) != bytes.size())
    throw_system_error("write to");
}

void FileOutputPort::flush() {
  if (std::fflush(file_) != 0) throw_system_error("write to");
}

void FileOutputPort::close() {
  if (std::fclose(std::exchange(file_, nullptr)) != 0) throw_system_error("write to");
}

}  // namespace alate
