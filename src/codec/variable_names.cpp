#include "codec/variable_names.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "bytecode/closure.h"
#include "codec/flat_graph.h"

namespace alate {

Value get_slot_name(Value object, size_t index) {
  const auto select_name = [index](const std::vector<Value>& names, size_t first_index) {
    return index - first_index < names.size() ? names[index - first_index] : kFalse;
  };
  if (object.is_closure()) {
    const CodeDefinition& definition = ClosureRef(object).get_code().get_definition();
    if (definition.file.is_false()) return kFalse;  // The user has not seen a library's variables.
    return select_name(definition.free_names, ClosureRef::kFirstFreeSlot);
  }
  if (!EnvironmentRef::matches(object)) return kFalse;
  return select_name(EnvironmentRef(object).get_code().get_definition().global_names,
                     EnvironmentRef::kFirstGlobalSlot);
}

void visit_with_variable_names(Value root, const std::function<bool(Value, Value)>& visit) {
  boost::unordered_flat_set<Value> visited = {root};
  for (std::deque<std::pair<Value, Value>> queue = {{root, kFalse}}; !queue.empty();
       queue.pop_front()) {
    const auto [object, name] = queue.front();
    if (!visit(object, name)) continue;
    for (const Value& slot : get_sent_slots(object)) {
      if (!slot.is_pointer() || !visited.insert(slot).second) continue;
      const Value slot_name = get_slot_name(object, &slot - object.get_address() - 1);
      queue.emplace_back(slot, slot_name.is_false() ? name : slot_name);
    }
  }
}

}  // namespace alate
