#pragma once

#include "value/symbol.h"

namespace alate {

/// The symbols in exit reasons and system messages.
struct ProcessSymbols {
  Value cell_access_log = intern_permanent_symbol("%cell-access-log");  ///< A process-local key.
  Value supervisor = intern_permanent_symbol("%supervisor");            ///< Likewise.
  Value weak_entries = intern_permanent_symbol("%weak-entries");        ///< Likewise.
  Value normal = intern_permanent_symbol("normal");
  Value killed = intern_permanent_symbol("killed");
  Value no_process = intern_permanent_symbol("no-process");
  Value node_down = intern_permanent_symbol("node-down");
  Value memory_limit = intern_permanent_symbol("memory-limit");
  Value call = intern_permanent_symbol("call");
  Value down = intern_permanent_symbol("down");
  Value exit = intern_permanent_symbol("exit");
};

inline const ProcessSymbols& get_process_symbols() {
  static const ProcessSymbols symbols;
  return symbols;
}

}  // namespace alate
