#pragma once

#include "value/symbol.h"

// A gensym whose key has never been copied out of it cannot be interned again after it has been
// collected, so a weak table may drop its entry. All of these are thread-safe.

namespace alate {

/// Symbol::get_key for a caller that may intern the key later, on any node.
std::string_view export_symbol_key(const Symbol& symbol);

/// Returns whether `symbol` is a gensym of this node whose key has not been exported. After a
/// later export, each table that has it as a key must keep it alive.
bool try_register_weak_key(const Symbol& symbol);
bool is_symbol_exported(const Symbol& symbol);
/// Keeps the symbol with `key`, if there is one, alive in the current cycle of the node collector.
void retain_symbol(std::string_view key);

/// See InternTable::peek_object.
const Symbol* peek_symbol(std::string_view key);
/// Increases whenever a symbol that was registered as a weak key is collected.
uint64_t count_collected_weak_keys();

}  // namespace alate
