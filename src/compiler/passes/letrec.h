#pragma once

#include <vector>

#include "compiler/passes/expression.h"

namespace alate {

/// The bindings of a letrec* or body, and which of them each initializer names.
struct RecursiveGroup {
  struct Member {
    Variable* variable;
    Expression* initializer = nullptr;
    std::vector<size_t> dependencies;  ///< Indexes into `members`.
  };

  void add_variable(Variable& variable) {
    variable.group = this;
    variable.group_index = members.size();
    members.push_back({&variable});
  }

  /// Records that the initializer being expanded names `variable`.
  void add_dependency(const Variable& variable) {
    members[expanded_count].dependencies.push_back(variable.group_index);
  }

  /// Call once per member, in order, after every add_variable.
  void add_initializer(Expression* initializer) {
    members[expanded_count++].initializer = initializer;
    if (expanded_count < members.size()) return;
    for (Member& member : members) member.variable->group = nullptr;
  }

  std::vector<Member> members;
  size_t expanded_count = 0;
};

/// Returns nested kLet and kFix expressions with the meaning of a letrec*, and creates no cells.
/// Initializers other than lambdas keep their order. Each lambda is bound just before it is first
/// needed, with the others of its strongly connected component; a lambda that is never named
/// stays for the optimizer to remove.
Expression* lower_letrec(const ExpressionBuilder& builder, const RecursiveGroup& group,
                         Expression* body);

/// Rewrites each reference to a variable that has a Variable::holder.
void redirect_references_to_holders(Arena& arena, Expression& expression);

}  // namespace alate
