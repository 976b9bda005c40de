#include "loops/lowering/recipes.h"

namespace alate::loops {

CommitPlan::Recipe RecipeBuilder::make_recipe(const Term& term) {
  if (Accumulations::is_pending(term)) require_inspectable(term);
  CommitPlan::Recipe recipe{term.representation, term.is_virtual() ? add_object(term) : term.index};
  if (term.is_untagged_number()) recipe.index = term.get_node();
  for (size_t part = 0; term.has_nodes() && part < term.nodes.size(); ++part) {
    recipe.words[part] = locate_node_(term.nodes[part]);
  }
  return recipe;
}

uint32_t RecipeBuilder::add_object(const Term& term) {
  const auto [entry, is_new] = object_indexes_.try_emplace(term.index, plan_.objects.size());
  const uint32_t index = entry->second;
  if (!is_new) return index;
  const VirtualObject& object = model_.objects[term.index];
  if (object.type == ObjectType::kRng)
    throw_for_objects("keeps a generator that it creates", {term});
  if (object.type == ObjectType::kFrames) throw Unsupported{"keeps a continuation"};
  if (object.is_heap_copy || !families_.insert(model_.find_family(term.index)).second) {
    throw_for_objects("keeps objects that may be identical on some paths", {term});
  }
  const auto& fields = state_.fields;
  if (std::cmp_greater_equal(term.index, fields.size()) || fields[term.index] == nullptr) {
    throw Unsupported{"stores a new object on a path that it cannot finish"};
  }
  const bool is_list = object.layout == VirtualObject::Layout::kPrivateList;
  if (is_list && object.structure[0].representation != Representation::kFloat)
    throw_for_objects("keeps a long list of values other than floats", {term});
  plan_.reads_private_memory |= is_list || object.layout == VirtualObject::Layout::kPrivateArray;
  plan_.objects.push_back({object.layout, object.type, object.expected_length});
  for (const Term& field : *fields[term.index]) {
    const CommitPlan::Recipe recipe = make_recipe(field);
    plan_.objects[index].fields.push_back(recipe);
  }
  return index;
}

}  // namespace alate::loops
