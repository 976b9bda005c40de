#include "codec/segments/code_literals.h"

#include <algorithm>

#include "codec/segments/external_pointers.h"
#include "codec/segments/segment_instance.h"

namespace alate {
namespace {

bool is_literal(Value value) {
  const SegmentInstance* segment = SegmentInstance::find_containing(value);
  return segment != nullptr && segment->get_kind() == SegmentKind::kLiteral;
}

bool may_reach_code(Value value) {
  if (!is_shared_pointer(value)) return false;
  const SegmentInstance* segment = SegmentInstance::find_containing(value);
  if (segment == nullptr) return Code::matches(value);
  return segment->has_closure() || segment->get_primary().get_reach().has_closure;
}

}  // namespace

std::vector<Value> list_code_literals(const FlatGraph& graph) {
  std::vector<Value> literals;
  std::vector<Value> pending;
  boost::unordered_flat_set<Value> visited;
  const auto add_pending = [&](Value value) {
    if (!may_reach_code(value)) return;
    // A segment that has no closure of its own stands for all of its objects.
    const SegmentInstance* segment = SegmentInstance::find_containing(value);
    if (segment != nullptr && !segment->has_closure()) value = segment->get_first_object();
    if (visited.insert(value).second) pending.push_back(value);
  };
  add_pending(graph.root);
  visit_external_pointers(graph.words, add_pending);
  while (!pending.empty()) {
    const Value object = pending.back();
    pending.pop_back();
    if (const SegmentInstance* segment = SegmentInstance::find_containing(object)) {
      std::ranges::for_each(
          segment->has_closure() ? get_sent_slots(object) : segment->get_closure_exits(),
          add_pending);
      continue;
    }
    const CodeDefinition& definition = Code::from_value(object).get_definition();
    std::ranges::copy_if(definition.constants, std::back_inserter(literals), is_literal);
    for (const Code* child : definition.children) add_pending(child->get_value());
  }
  return literals;
}

void add_literal_parts(Value literal, LiteralSet& literals) {
  for (std::vector<Value> pending = {literal}; !pending.empty();) {
    const Value object = pending.back();
    pending.pop_back();
    if (literals.insert(object).second)
      std::ranges::copy_if(get_sent_slots(object), std::back_inserter(pending), is_literal);
  }
}

}  // namespace alate
