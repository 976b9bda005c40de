#include <set>

#include "loops/exports.h"

namespace alate::loops {
namespace {

class CommitPlanner {
 public:
  CommitPlanner(const Translation& translation, Exports& exports)
      : translation_(translation), exports_(exports) {}

  CommitPlan make_plan(const Schedule& schedule) {
    const ObjectModel& model = translation_.model;
    for (size_t index = 0; index < model.accesses.size(); ++index) {
      const Access& store = model.accesses[index];
      if (schedule.store_stages[index] != Stage::kCommit || store.log_entry_count > 0) continue;
      plan_.stores.push_back(
          {make_destination(store.address),
           exports_.locate_node(translation_.graph.get_predicate(store.predicate).mask),
           make_recipe(store.content)});
    }
    for (const CarriedVariable& variable : translation_.variables) {
      const bool is_register = variable.promotion_index < 0;
      plan_.variables.push_back(
          {is_register ? variable.register_index : -1,
           is_register ? CommitPlan::Destination{}
                       : make_destination(model.promotions[variable.promotion_index].address),
           exports_.locate_node(variable.is_opaque ? variable.initial.get_node() : kNoNode),
           make_recipe(variable.next)});
      plan_.opaque_count += variable.is_opaque;
    }
    if (model.log_capacity > 0) {
      plan_.log_size = exports_.locate_node(model.get_log_size(translation_.final_state));
      plan_.reads_private_memory = true;
    }
    return std::move(plan_);
  }

 private:
  CommitPlan::Destination make_destination(const Address& address) {
    return {address.type, exports_.locate_node(address.object),
            exports_.locate_node(address.index)};
  }

  CommitPlan::Recipe make_recipe(const Term& term) {
    CommitPlan::Recipe recipe{term.representation,
                              term.is_virtual() ? add_object(term) : term.index};
    for (size_t part = 0; term.has_nodes() && part < term.nodes.size(); ++part) {
      recipe.words[part] = exports_.locate_node(term.nodes[part]);
    }
    return recipe;
  }

  uint32_t add_object(const Term& term) {
    const auto [entry, is_new] = object_indexes_.try_emplace(term.index, plan_.objects.size());
    const uint32_t index = entry->second;
    if (!is_new) return index;
    const VirtualObject& object = translation_.model.objects[term.index];
    if (object.type == ObjectType::kRng) throw Unsupported{"keeps a generator that it creates"};
    if (object.is_heap_copy ||
        !families_.insert(translation_.model.find_family(term.index)).second) {
      throw Unsupported{"keeps objects that may be identical on some paths"};
    }
    const auto& fields = translation_.final_state.fields;
    if (std::cmp_greater_equal(term.index, fields.size()) || fields[term.index] == nullptr) {
      throw Unsupported{"stores a new object on a path that it cannot finish"};
    }
    const bool is_list = object.layout == VirtualObject::Layout::kPrivateList;
    if (is_list && object.structure[0].representation != Representation::kFloat)
      throw Unsupported{"keeps a long list of values other than floats"};
    plan_.reads_private_memory |= is_list || object.layout == VirtualObject::Layout::kPrivateArray;
    plan_.objects.push_back({object.layout, object.type});
    for (const Term& field : *fields[term.index]) {
      const CommitPlan::Recipe recipe = make_recipe(field);
      plan_.objects[index].fields.push_back(recipe);
    }
    return index;
  }

  const Translation& translation_;
  Exports& exports_;
  CommitPlan plan_;
  std::map<int, uint32_t> object_indexes_;
  std::set<int> families_;
};

}  // namespace

CommitPlan plan_commit(const Translation& translation, const Schedule& schedule, Exports& exports) {
  return CommitPlanner(translation, exports).make_plan(schedule);
}

}  // namespace alate::loops
