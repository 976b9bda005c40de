// A read of an unshared cell only sets a flag. To tell whether it was made by an expression that
// also shares the cell, the compiler encloses that in a *read interval*, whose start turns the flag
// into kEarlierReadFlag. Its end restores the flag for the enclosing intervals.

#include "bytecode/closure.h"
#include "node/race_checks/cell_access_log.h"
#include "objects/shared_cell.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

/// `operand` is any value, or a thunk whose only top-level variable holds it and may be unbound.
Value resolve_cell(Value operand) {
  if (!operand.is_closure() || ClosureRef(operand).get_environment().is_false()) return operand;
  const auto globals = EnvironmentRef(ClosureRef(operand).get_environment()).get_globals();
  return globals.empty() ? operand : globals.front();
}

/// Returns whether an unshared cell has Header::kReadFlag, and kUnspecified for any other value.
Value begin_read_interval(Value operand) {
  const Value cell = resolve_cell(operand);
  if (!is_private_cell(cell)) return kUnspecified;
  const Header header = get_header(cell);
  if (!header.has_flag(Header::kReadFlag)) return kFalse;
  *cell.get_address() = Header(header.remove_flags(Header::kReadFlag)).add_flags(kEarlierReadFlag);
  return kTrue;
}

void end_read_interval(CallContext& call, Value operand, Value had_flag, Value start) {
  if (had_flag == kUnspecified) return;
  const Value cell = resolve_cell(operand);
  if (had_flag == kTrue && has_read_flag(cell)) read_private_cell(cell);
  if (!is_shared_cell(cell) || !was_read_before_sharing(BoundObject::from_value(cell))) return;
  auto& shared_cell = static_cast<SharedCell&>(BoundObject::from_value(cell));
  if (shared_cell.was_read_in_interval)
    CellAccessLog::record_unshared_read(call, shared_cell, start);
  shared_cell.was_read_in_interval |= had_flag == kTrue;
}

constexpr Builtin kReadIntervalBuiltins[] = {
    {"(%begin-read-interval cell)", "Returns the `had-flag` of `%end-read-interval`.",
     invoke_builtin<begin_read_interval>},
    {"(%end-read-interval cell had-flag start)",
     "Logs a read of `cell` after the clock value `start` and before its first send.",
     invoke_builtin<end_read_interval>},
};

const BuiltinTopic kTopic("Boxes", kReadIntervalBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
