#include "loops/lowering/exports.h"
#include "loops/lowering/recipes.h"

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
      if (schedule.store_stages[index] != Stage::kCommit) continue;
      plan_.stores.push_back(
          {make_destination(store.address),
           exports_.locate_node(translation_.graph.get_predicate(store.predicate).mask),
           recipes_.make_recipe(store.content)});
    }
    for (const CarriedVariable& variable : translation_.variables) {
      const bool is_register = variable.object_index < 0;
      plan_.variables.push_back(
          {is_register ? variable.index : -1,
           is_register ? CommitPlan::Destination{}
                       : make_destination(model.promotions[variable.object_index].address),
           exports_.locate_node(variable.is_opaque ? variable.initial.get_node() : kNoNode),
           recipes_.make_recipe(variable.next)});
      plan_.opaque_count += variable.is_opaque;
    }
    for (const auto& [type, object, offset] : model.scratch_arrays) {
      plan_.scratch_arrays.push_back(make_destination({type, object, offset}));
      plan_.reads_private_memory = true;
    }
    if (model.accumulations.get_site_count() > 0) {
      const Term& length =
          model.get_iteration_field(translation_.final_state, ObjectModel::kLogLength);
      plan_.log = {exports_.locate_node(model.accumulations.get_log_offset()),
                   exports_.locate_node(length.get_node())};
      plan_.reads_private_memory = true;
    }
    return std::move(plan_);
  }

 private:
  CommitPlan::Destination make_destination(const Address& address) {
    return {address.type, exports_.locate_node(address.object),
            exports_.locate_node(address.index)};
  }

  const Translation& translation_;
  Exports& exports_;
  CommitPlan plan_;
  RecipeBuilder recipes_{translation_.model, translation_.final_state,
                         [this](NodeId id) { return exports_.locate_node(id); }, plan_};
};

}  // namespace

CommitPlan plan_commit(const Translation& translation, const Schedule& schedule, Exports& exports) {
  return CommitPlanner(translation, exports).make_plan(schedule);
}

}  // namespace alate::loops
