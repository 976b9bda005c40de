#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "bytecode/closure.h"

namespace alate {

/// An atomic update whose operand calls a top-level procedure has an empty lambda with this prefix
/// in its name. If a later compilation lacks that, the update is no longer atomic, and the stamp of
/// the lambda tells running calls and their closures so.
inline constexpr std::string_view kUpdateSitePrefix = "%update-site-";

/// Says whose definitions a lambda uses, if they can change after a closure of it has been stored
/// in a shared cell; see compiler/top_level/definition_view.h. It is in the environment, so that
/// equal source of different namespaces is one Code on a server.
///
/// It is an interned symbol whose key has the fields, so every copy of an environment shares it and
/// no traversal takes it for data. No program can obtain such a symbol. #f stands for no stamp.
/// A copy that has none, such as a result of `freeze` or of a job, keeps its definitions for good.
class StampRef : public ValueRef {
 public:
  using ValueRef::ValueRef;

  struct Fields {
    Value namespace_id = kFalse;  ///< A ref, or #f if there is no stamp.
    int64_t generation = 0;       ///< Those of a top-level form are consecutive, in preorder.
    std::vector<uint32_t> binding_indexes;  ///< One per global name.
    /// The built-in and imported names in the lambdas of its top-level form.
    std::vector<uint32_t> name_keys;
  };

  static StampRef create(const Fields& fields);
  /// `environment` may be #f.
  static StampRef from_environment(Value environment) {
    return StampRef(environment.is_false()
                        ? kFalse
                        : alate::load_slot(environment, EnvironmentRef::kStampSlot));
  }
  static StampRef from_closure(ClosureRef closure) {
    return from_environment(closure.get_environment());
  }
  /// Whether `value`, from untrusted input, may be the stamp of an environment of `code`.
  static bool is_valid_for(Value value, const Code& code);

  /// Returns this stamp, for a lambda that stands for an atomic update whose operand has come to
  /// depend on its cell; see kUpdateSitePrefix.
  StampRef mark_outdated() const;
  bool is_outdated() const;

  Value get_namespace_id() const;
  int64_t get_generation() const;
  uint32_t get_binding_index(size_t global_index) const;
  std::vector<uint32_t> list_binding_indexes() const;
  std::vector<uint32_t> list_name_keys() const;
};

}  // namespace alate
