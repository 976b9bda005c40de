#include "loops/redefinition.h"

#include <algorithm>
#include <cmath>

#include "loops/intrinsics/callbacks.h"

namespace alate::loops {
namespace {

class ScopeCopier {
 public:
  ScopeCopier(const Profile& source, std::span<const Redefinition> redefinitions)
      : source_(source), redefinitions_(redefinitions) {}

  /// Copies a scope and its callees, with each count multiplied by `scale`. Returns its new index.
  /// A scope of a new definition has `is_current`, because it cannot call an old one.
  int copy_scope(int source_index, double scale, bool is_current) {
    const int index = static_cast<int>(scopes.size());
    Profile::Scope& scope = scopes.emplace_back(source_.scopes[source_index]);
    for (Profile::Site& site : scope.sites) {
      site.count = scale_count(site.count, scale);
      site.work = scale_count(site.work, scale);
      for (Profile::Callee& callee : site.callees) {
        if (callee.scope_index < 0) continue;
        const Redefinition* change = is_current ? nullptr : find_redefinition(callee);
        if (change == nullptr) {
          callee.scope_index = copy_scope(callee.scope_index, scale, is_current);
          continue;
        }
        const Profile::Scope& current = source_.scopes[change->scope_index];
        const double call_count =
            static_cast<double>(site.count) / static_cast<double>(site.callees.size());
        callee.code = current.code;
        callee.scope_index =
            copy_scope(change->scope_index, std::max(call_count / change->call_count, 1.0), true);
      }
    }
    return index;
  }

  std::deque<Profile::Scope> scopes;

 private:
  static uint64_t scale_count(uint64_t count, double scale) {
    return std::llround(static_cast<double>(count) * scale);
  }

  /// Prefers the profile that the call itself has recorded.
  const Redefinition* find_redefinition(const Profile::Callee& callee) const {
    auto change = std::ranges::find(redefinitions_, callee.scope_index, &Redefinition::scope_index);
    if (change == redefinitions_.end() && callee.clauses.empty())
      change = std::ranges::find(redefinitions_, callee.code, &Redefinition::old_code);
    return change == redefinitions_.end() ? nullptr : &*change;
  }

  const Profile& source_;
  const std::span<const Redefinition> redefinitions_;
};

}  // namespace

bool is_redefinition(const Profile::Callee& callee, const Code& code) {
  const Value name = code.get_definition().name;
  return callee.scope_index >= 0 && callee.clauses.empty() && !name.is_false() &&
         callee.code->get_definition().name == name && !has_same_structure(code, *callee.code);
}

void apply_redefinitions(Profile& profile, std::span<const Redefinition> redefinitions) {
  ScopeCopier copier(profile, redefinitions);
  copier.copy_scope(0, 1, false);
  profile.scopes = std::move(copier.scopes);
  profile.is_inherited = true;
}

}  // namespace alate::loops
