#pragma once

#include "bytecode/builtin.h"
#include "loops/translation/object_model.h"

// The built-in procedures that a compiled loop may call, with their translations.
namespace alate::loops {

struct IntrinsicCall {
  Graph& graph;
  ObjectModel& model;
  State& state;
  const Builtin& builtin;
  std::span<const Term> arguments;
  const Profile::Site& site;
};

struct Intrinsic {
  std::string_view name;
  /// Adds a check for each case that it does not compute as the built-in procedure does.
  Term (*translate)(IntrinsicCall& call);
  /// It uses ObjectModel::allocate_object, and so also serves a fallback site.
  bool is_constructor = false;
};

/// Returns nullptr for a procedure that must be called. Thread-safe.
const Intrinsic* find_intrinsic(const Builtin& builtin);

std::span<const Intrinsic> get_number_intrinsics();
std::span<const Intrinsic> get_sequence_intrinsics();
std::span<const Intrinsic> get_type_intrinsics();

/// Throws unless `term` is one value on all paths. The translator then splits the choice.
void require_single_value(const IntrinsicCall& call, const Term& term);

/// For a procedure of one or two arguments that returns no new mutable object.
Term add_builtin_callback(IntrinsicCall& call, simd::Callback callback, bool reads_pairs);

}  // namespace alate::loops
