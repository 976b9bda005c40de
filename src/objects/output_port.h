#pragma once

#include "objects/port.h"

namespace alate {

class OutputPort : public Port {
 public:
  /// The same as OperationKind::kWriteBytes. `heap` supplies the writer's memory limit. If the
  /// reader is behind and `may_wait`, it writes nothing and returns false; see call_when_ready.
  bool try_write_bytes(const Heap& heap, ByteView bytes, bool may_wait);
  /// Returns false if `byte` needs try_write_bytes. Takes no lock, so the port must be a
  /// PrivatePort or locked by the caller.
  virtual bool append_single_byte(char /*byte*/) { return false; }

 protected:
  using Port::Port;

  std::optional<Value> transfer(const OperationContext& context,
                                const Operation& operation) override;
  /// Returns false if a writer should wait for the reader.
  virtual bool prepare_append() { return true; }
  virtual void append(const Heap& heap, ByteView bytes) = 0;
  /// Returns false if it must be repeated once the reader has made room.
  virtual bool try_flush() { return true; }

  /// The content of an operand that must be a bytevector.
  static ByteView get_operand_bytes(Value operand);
};

/// Collects its output for `get-output-string` or `get-output-bytevector`.
class MemoryOutputPort final : public OutputPort {
 public:
  explicit MemoryOutputPort(bool is_binary) : OutputPort(kOutput | (is_binary ? kBinary : 0), {}) {}

  void save_state(ByteWriter& state) const override;
  void load_state(ByteReader& state) override;

  bool append_single_byte(char byte) override {
    if (!is_open() || output_.size() == output_.capacity()) return false;
    output_.push_back(byte);
    return true;
  }

 private:
  std::optional<Value> transfer(const OperationContext& context,
                                const Operation& operation) override;
  void append(const Heap& heap, ByteView bytes) override;

  Bytes output_;
};

}  // namespace alate
