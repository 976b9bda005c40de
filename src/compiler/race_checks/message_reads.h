#pragma once

#include "compiler/race_checks/read_dependence.h"

namespace alate {

/// Returns the operands that the call `expression` sends to other processes.
std::span<Expression*> get_sent_operands(Expression& expression);

/// Whether `expression` is a call that runs a procedure in new processes or tasks.
bool starts_processes(const Expression& expression);

/// Whether `expression` is the built-in of such a call.
bool is_process_starter(const Expression& expression);

/// Returns the call of `async` whose task `expression` awaits without a timeout, or nullptr.
const Expression* find_awaited_call(const Expression& expression);

/// Makes each message, and the procedure of each new process or task, carry the reads of cells that
/// its value depends on, directly or through variables; see node/race_checks/carried_reads.h.
/// `cells` are the local variables that need cells.
void attach_message_reads(Arena& arena, Expression& root, const VariableSet& cells,
                          const SetterValues& setter_values);

}  // namespace alate
