#include "process/unconfirmed_sends.h"

#include "bytecode/named_procedure.h"
#include "heap/unlimited_allocation.h"
#include "value/symbol.h"

namespace alate {

Value get_unflushed_sends_key() {
  static const Value key = intern_permanent_symbol("%unflushed-sends");
  return key;
}

bool try_start_exit_flush(Machine& machine, const Process& process) {
  // A client waits for the sends of its main process as it stops.
  if (machine.get_dynamic(DynamicRegister::kProcessLocals).is_null() ||
      machine.get_process_local(get_unflushed_sends_key()).is_false() || process.can_recover())
    return false;
  static const Value kEntryPoint = find_named_procedure("%flush-sends-at-exit").value();
  const UnlimitedAllocation allocation(machine.get_heap());
  machine.set_dynamic(DynamicRegister::kHandlers, kNull);
  machine.start(kEntryPoint, machine.get_heap().make_list({machine.get_result()}));
  return true;
}

}  // namespace alate
