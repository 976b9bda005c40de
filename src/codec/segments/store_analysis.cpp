#include "codec/segments/store_analysis.h"

#include <algorithm>

#include "bytecode/named_procedure.h"
#include "codec/segments/segment_instance.h"
#include "codec/variable_names.h"

namespace alate {
namespace {

constexpr std::string_view kStoreNames[] = {"set-box!",
                                            "box-swap!",
                                            "box-cas!",
                                            "box-update!",
                                            "%update-box-without-result!",
                                            "%store-dependent!",
                                            "%store-after-snapshots!"};

/// Empty unless `constant` is a built-in or library procedure.
std::string_view get_procedure_name(Value constant) {
  return is_named_procedure(constant)
             ? static_cast<const NamedProcedure&>(find_owner(constant)).get_name()
             : std::string_view();
}

bool is_store_procedure(Value value) {
  return std::ranges::count(kStoreNames, get_procedure_name(value)) != 0;
}

bool has_object_store(const Code& procedure) {
  const CodeDefinition& code = procedure.get_definition();
  if (std::ranges::any_of(code.children,
                          [](const Code* child) { return has_object_store(*child); }))
    return true;
  bool has_cons_operator = false;
  for (const Value constant : code.constants) {
    if (is_store_procedure(constant)) return true;
    has_cons_operator |= get_procedure_name(constant) == "cons";
  }
  size_t assignment_count = 0;
  size_t combination_count = 0;
  for (const Instruction instruction : code.instructions) {
    assignment_count += instruction.get_opcode() == Opcode::kVariableSet;
    if (instruction.get_opcode() != Opcode::kCallBuiltin) continue;
    const size_t index = BuiltinOperand::decode(instruction.get_c()).constant_index;
    combination_count += get_procedure_name(code.constants[index]) == "%cell-combine!";
  }
  // An atomic update of a variable also has an assignment, for an unshared cell.
  return assignment_count > combination_count || (combination_count != 0 && has_cons_operator);
}

}  // namespace

bool may_store_object(Value root) {
  bool is_found = false;
  visit_with_variable_names(root, [&](Value object, Value) {
    if (is_found || is_node_object(object)) {
      is_found = is_found || (Code::matches(object) && has_object_store(Code::from_value(object)));
      return false;
    }
    if (!is_in_shared_space(object)) return true;
    const SegmentInstance* segment = SegmentInstance::find_containing(object);
    if (segment == nullptr) is_found = is_store_procedure(object);
    return segment != nullptr && segment->get_kind() != SegmentKind::kCopyOnWrite &&
           segment->has_closure();
  });
  return is_found;
}

}  // namespace alate
