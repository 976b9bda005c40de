#pragma once

#include <cstdio>

#include "objects/port.h"

namespace alate {

class OutputPort : public Port {
 public:
  /// The same as OperationKind::kWriteBytes. `heap` supplies the writer's memory limit.
  void write_bytes(const Heap& heap, ByteView bytes);
  /// Returns false if `byte` needs write_bytes. Takes no lock, so the port must be a PrivatePort or
  /// locked by the caller.
  virtual bool append_single_byte(char /*byte*/) { return false; }

 protected:
  using Port::Port;

  std::optional<Value> transfer(const OperationContext& context,
                                const Operation& operation) override;
  virtual void append(const Heap& heap, ByteView bytes) = 0;
  virtual void flush() {}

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

/// Writes to a file, which is also flushed when the port is collected or the OS process exits.
class FileOutputPort final : public OutputPort {
 public:
  /// Creates or truncates `path`. Throws a file error.
  static FileOutputPort& open(const std::string& path, bool is_binary);
  ~FileOutputPort() override;

  bool append_single_byte(char byte) override;

 private:
  FileOutputPort(std::FILE* file, std::string_view path, bool is_binary)
      : OutputPort(kOutput | (is_binary ? kBinary : 0), path), file_(file) {}

  void append(const Heap& heap, ByteView bytes) override;
  void flush() override;
  void close() override;

  std::FILE* file_;
};

}  // namespace alate
