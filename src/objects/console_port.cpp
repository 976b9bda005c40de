#include "objects/console_port.h"

namespace alate {

void ConsoleBatch::append_write(ByteView text, int64_t writer, int64_t ordinal) {
  ByteWriter output(encoding_);
  const bool is_numbered = writer != next_writer_ || ordinal != next_ordinal_;
  output.write_varint(text.size() << 1 | is_numbered);
  if (is_numbered) {
    output.write_fixed(writer);
    output.write_varint(ordinal);
  }
  output.write_raw(text);
  text_size_ += text.size();
  next_writer_ = writer;
  next_ordinal_ = ordinal + 1;
}

void ConsoleBatch::visit_writes(ByteView encoding, const Visitor& visit) {
  int64_t writer = 0;
  uint64_t ordinal = 0;
  for (ByteReader input(encoding); !input.is_at_end(); ++ordinal) {
    const uint64_t header = input.read_varint();
    if ((header & 1) != 0) {
      writer = input.read_fixed<int64_t>();
      ordinal = input.read_varint();
    }
    if (ordinal >= INT64_MAX) throw DecodeError("the ordinal of a console write is too large");
    visit(input.read_raw(header >> 1), writer, static_cast<int64_t>(ordinal));
  }
}

bool ConsolePort::try_write_once(ByteView text, int64_t writer, int64_t ordinal, bool may_wait) {
  const std::lock_guard lock(mutex_);
  if (!prepare_append() && may_wait) return false;
  write_if_new(text, writer, ordinal);
  return true;
}

Bytes ConsolePort::save_writers(const std::function<void()>& on_saved) {
  Bytes encoding;
  ByteWriter output(encoding);
  const std::lock_guard lock(mutex_);
  for (const auto* writers : {&recent_writers_, &older_writers_}) {
    output.write_varint(writers->size());
    for (const auto& [writer, next_ordinal] : *writers) {
      output.write_fixed(writer);
      output.write_varint(next_ordinal);
    }
  }
  for (const GapMap* gaps : {&recent_gaps_, &older_gaps_}) {
    output.write_varint(gaps->size());
    for (const auto& [end, first_ordinal] : *gaps) {
      output.write_fixed(end.first);
      output.write_varint(end.second);
      output.write_varint(first_ordinal);
    }
  }
  on_saved();
  return encoding;
}

void ConsolePort::load_writers(ByteView encoding) {
  ByteReader input(encoding);
  const std::lock_guard lock(mutex_);
  for (auto* writers : {&recent_writers_, &older_writers_}) {
    for (size_t count = input.read_count(); count > 0; --count) {
      const auto writer = input.read_fixed<int64_t>();
      writers->emplace(writer, input.read_varint());
    }
  }
  for (GapMap* gaps : {&recent_gaps_, &older_gaps_}) {
    for (size_t count = input.read_count(); count > 0; --count) {
      const GapMap::key_type end{input.read_fixed<int64_t>(), input.read_varint()};
      gaps->emplace(end, input.read_varint());
    }
  }
}

std::optional<Value> ConsolePort::transfer(const OperationContext& context,
                                           const Operation& operation) {
  if (operation.kind != OperationKind::kWriteOnce) return OutputPort::transfer(context, operation);
  if (!prepare_append()) return std::nullopt;
  ConsoleBatch::visit_writes(get_operand_bytes(operation.first),
                             [this](ByteView text, int64_t writer, int64_t ordinal) {
                               write_if_new(text, writer, ordinal);
                             });
  return kUnspecified;
}

void ConsolePort::write_if_new(ByteView text, int64_t writer, int64_t ordinal) {
  if (!record_write(writer, ordinal)) return;
  try {
    write_text(text);
  } catch (...) {
    record_gap(writer, ordinal, ordinal + 1);  // The writer reuses the ordinal of a failed write.
    throw;
  }
}

void ConsolePort::write_text(ByteView text) {
  if (!text.empty()) has_unfinished_line_ = !text.ends_with('\n');
  sink_(text);
}

bool ConsolePort::record_write(int64_t writer, int64_t ordinal) {
  constexpr size_t kWritersPerGeneration = size_t{1} << 20;
  if (recent_writers_.size() == kWritersPerGeneration) {
    older_writers_ = std::exchange(recent_writers_, {});
  }
  const auto older = older_writers_.find(writer);
  int64_t& next_ordinal =
      recent_writers_.try_emplace(writer, older == older_writers_.end() ? 0 : older->second)
          .first->second;
  if (ordinal < next_ordinal) return fill_gap(writer, ordinal);
  record_gap(writer, next_ordinal, ordinal);
  next_ordinal = ordinal + 1;
  return true;
}

void ConsolePort::record_gap(int64_t writer, int64_t first_ordinal, int64_t end_ordinal) {
  constexpr size_t kGapsPerGeneration = size_t{1} << 16;
  if (first_ordinal == end_ordinal) return;
  if (recent_gaps_.size() == kGapsPerGeneration) older_gaps_ = std::exchange(recent_gaps_, {});
  recent_gaps_.emplace(std::pair(writer, end_ordinal - 1), first_ordinal);
}

bool ConsolePort::fill_gap(int64_t writer, int64_t ordinal) {
  for (GapMap* gaps : {&recent_gaps_, &older_gaps_}) {
    const auto gap = gaps->lower_bound({writer, ordinal});
    if (gap == gaps->end() || gap->first.first != writer || gap->second > ordinal) continue;
    const int64_t first_ordinal = gap->second;
    const int64_t last_ordinal = gap->first.second;
    gaps->erase(gap);
    record_gap(writer, first_ordinal, ordinal);
    record_gap(writer, ordinal + 1, last_ordinal + 1);
    return true;
  }
  return false;
}

}  // namespace alate
