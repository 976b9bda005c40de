#pragma once

#include <span>

#include "objects/port.h"

namespace alate {

/// The input of a socket. No method blocks.
class InputSource {
 public:
  virtual ~InputSource() = default;

  virtual bool is_readable() = 0;
  /// Returns the number of bytes, zero at the end of the input, or a negated errno.
  virtual ssize_t read_bytes(std::span<char> bytes) = 0;
  virtual void call_when_readable(std::function<void()> callback) = 0;
  /// The last call.
  virtual void close_input() = 0;
};

/// Reads from memory, a file descriptor or a socket, without ever blocking its caller: an operation
/// that lacks input consumes nothing, and is tried again once there is more.
class InputPort final : public Port {
 public:
  InputPort(Bytes content, bool is_binary);
  /// Takes ownership of `descriptor`.
  InputPort(int descriptor, std::string_view name, bool is_binary,
            std::optional<uint64_t> permanent_serial = std::nullopt);
  /// Throws a file error. A text file's byte order mark is skipped.
  static InputPort& open(const std::string& path, bool is_binary);
  InputPort(std::shared_ptr<InputSource> socket, std::string_view name, bool is_binary);
  ~InputPort() override;

  void call_when_ready(std::function<void()>&& callback) override;
  void save_state(ByteWriter& state) const override;
  void load_state(ByteReader& state) override;
  /// Replaces the buffered input with `text` and returns it, for another reader of the descriptor.
  /// With `skips_blank_line`, reading starts after the blanks and the line feed that come next.
  Bytes exchange_unread(Bytes text, bool skips_blank_line = false);

  /// Performs kReadElement or kPeekElement if the next element is one buffered byte; otherwise
  /// returns kAbsent. Takes no lock, so the port must be a PrivatePort or locked by the caller.
  Value read_single_byte(OperationKind kind) {
    const bool is_consumed = kind == OperationKind::kReadElement;
    if ((!is_consumed && kind != OperationKind::kPeekElement) || offset_ == buffer_.size() ||
        !is_open())
      return kAbsent;
    const auto byte = static_cast<uint8_t>(buffer_[offset_]);
    if (!has_flag(kBinary) && byte >= 0x80) return kAbsent;
    offset_ += is_consumed;
    return has_flag(kBinary) ? Value::from_fixnum(byte) : Value::from_character(byte);
  }

 private:
  std::optional<Value> transfer(const OperationContext& context,
                                const Operation& operation) override;
  void close() override;

  /// Performs `operation` on the buffered input, or returns nothing if that does not suffice.
  std::optional<Value> read_buffered(Heap& heap, const Operation& operation, bool is_at_end);
  /// If `text` is not UTF-8, skips `consumed_size` bytes and throws a read error.
  void check_encoding(ByteView text, size_t consumed_size);
  std::optional<Value> read_elements(Heap& heap, const Operation& operation, bool is_at_end);
  std::optional<Value> read_line(Heap& heap, bool is_at_end);
  std::optional<Value> read_datum(Heap& heap, bool is_at_end);
  /// Returns false at the end of the input.
  bool fill_buffer(const Heap& heap);
  /// Frees most of the buffer of a port that waits for input.
  void trim_buffer();
  ByteView get_unread() const { return ByteView(buffer_).substr(offset_); }

  int descriptor_ = -1;
  std::shared_ptr<InputSource> socket_;
  Bytes buffer_;
  size_t offset_ = 0;
  bool may_have_byte_order_mark_ = false;
  bool skips_blank_line_ = false;
  bool folds_case_ = false;
};

/// Parses the first datum of `text` and removes it from `text`. Returns kEof if there is none and
/// `is_at_end`, or nothing if further text could change the result. Throws a read error, after
/// removing the text up to the error. `folds_case` is the state of `#!fold-case`.
using DatumParser = std::optional<Value> (*)(Heap& heap, std::string_view& text, bool is_at_end,
                                             bool& folds_case);

/// Installs the parser for OperationKind::kReadDatum, before any process runs.
void set_datum_parser(DatumParser parser);

}  // namespace alate
