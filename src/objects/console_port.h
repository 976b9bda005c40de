#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "objects/output_port.h"

namespace alate {

/// Numbered writes for one OperationKind::kWriteOnce.
class ConsoleBatch {
 public:
  using Visitor = std::function<void(ByteView text, int64_t writer, int64_t ordinal)>;

  void append_write(ByteView text, int64_t writer, int64_t ordinal);
  size_t get_size() const { return encoding_.size(); }
  size_t get_text_size() const { return text_size_; }
  Operation make_operation(Heap& heap) const {
    return {OperationKind::kWriteOnce, heap.make_bytevector(encoding_)};
  }
  /// `encoding` is the operand of such an operation. Throws DecodeError.
  static void visit_writes(ByteView encoding, const Visitor& visit);

 private:
  Bytes encoding_;
  size_t text_size_ = 0;
  // A write with this writer and ordinal omits both.
  int64_t next_writer_ = 0;
  int64_t next_ordinal_ = 0;
};

/// A text port for people to read: a terminal, a node's log or a job's log.
///
/// Writing to it is not an outside effect, so a task that has done so may be rerun. The output
/// still appears once: OperationKind::kWriteOnce numbers each writer's writes, a rerun has the same
/// numbers, and the port ignores those that it has seen.
class ConsolePort : public OutputPort {
 public:
  /// Called under the port's lock, and possibly under the NodeLock, which it must not take. It must
  /// not block.
  using Sink = std::function<void(std::string_view text)>;

  explicit ConsolePort(Sink sink, std::string_view name = "console",
                       std::optional<uint64_t> permanent_serial = std::nullopt)
      : OutputPort(kOutput | kConsole, name, permanent_serial), sink_(std::move(sink)) {}

  /// Applies write number `ordinal` of `writer` unless the port has seen it. Returns as
  /// try_write_bytes does.
  bool try_write_once(ByteView text, int64_t writer, int64_t ordinal, bool may_wait);

  /// Encodes which writes the port has seen. Calls `on_saved` before any further write.
  Bytes save_writers(const std::function<void()>& on_saved);
  /// Makes a new port ignore those writes too. Throws DecodeError.
  void load_writers(ByteView encoding);

  /// Whether the last write did not end its line.
  bool has_unfinished_line() const { return has_unfinished_line_; }
  /// Likewise, for a caller that then ends it.
  bool take_unfinished_line() { return has_unfinished_line_.exchange(false); }

 private:
  std::optional<Value> transfer(const OperationContext& context,
                                const Operation& operation) override;
  void append(const Heap& /*heap*/, ByteView bytes) override { write_text(bytes); }
  void write_text(ByteView text);
  void write_if_new(ByteView text, int64_t writer, int64_t ordinal);
  /// Returns whether the write is new.
  bool record_write(int64_t writer, int64_t ordinal);
  void record_gap(int64_t writer, int64_t first_ordinal, int64_t end_ordinal);
  /// Removes `ordinal` from its gap. Returns false if it is in none.
  bool fill_gap(int64_t writer, int64_t ordinal);

  Sink sink_;
  std::atomic<bool> has_unfinished_line_ = false;
  // The next ordinal of each writer. Two generations bound the memory.
  boost::unordered_flat_map<int64_t, int64_t> recent_writers_;
  boost::unordered_flat_map<int64_t, int64_t> older_writers_;
  /// The ranges of ordinals that later writes have overtaken, or that went to another port: from
  /// the writer and the last ordinal to the first. Two generations bound the memory.
  using GapMap = std::map<std::pair<int64_t, int64_t>, int64_t>;
  GapMap recent_gaps_;
  GapMap older_gaps_;
};

}  // namespace alate
