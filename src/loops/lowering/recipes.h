#pragma once

#include <map>
#include <set>

#include "loops/lowering/commit.h"

namespace alate::loops {

/// Converts the terms of one State to recipes, and adds their virtual objects to a CommitPlan.
class RecipeBuilder {
 public:
  RecipeBuilder(const ObjectModel& model, const State& state,
                std::function<Location(NodeId)> locate_node, CommitPlan& plan)
      : model_(model), state_(state), locate_node_(std::move(locate_node)), plan_(plan) {}

  /// Throws Unsupported for an object that must not escape.
  CommitPlan::Recipe make_recipe(const Term& term);

 private:
  uint32_t add_object(const Term& term);

  const ObjectModel& model_;
  const State& state_;
  const std::function<Location(NodeId)> locate_node_;
  CommitPlan& plan_;
  std::map<int, uint32_t> object_indexes_;
  std::set<int> families_;
};

}  // namespace alate::loops
