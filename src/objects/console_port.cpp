#include "objects/console_port.h"

namespace alate {

std::optional<Value> ConsolePort::transfer(const OperationContext& context,
                                           const Operation& operation) {
  if (operation.kind != OperationKind::kWriteOnce || !operation.second.is_pair()) {
    return OutputPort::transfer(context, operation);
  }
  if (record_write(get_car(operation.second).get_fixnum(),
                   get_cdr(operation.second).get_fixnum())) {
    write_text(get_operand_bytes(operation.first));
  }
  return kUnspecified;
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
  if (ordinal < next_ordinal) return false;
  next_ordinal = ordinal + 1;
  return true;
}

}  // namespace alate
