#pragma once

#include "compiler/race_checks/read_dependence.h"

namespace alate {

/// The procedure of lib/boxes.scm that performs a checked store to a shared cell.
inline constexpr std::string_view kDependentStoreName = "%store-dependent!";
/// The same, if the value expression may mutate data.
inline constexpr std::string_view kSnapshotStoreName = "%store-after-snapshots!";
/// The built-in that stores a literal in a shared cell.
inline constexpr std::string_view kLiteralStoreName = "%store-literal!";

/// Rebinds a variable after each statement that mutates its data, as by `vector-set!`, if a store
/// follows, so that the store depends on the reads of that statement.
void rebind_mutated_variables(Arena& arena, Expression& root, const VariableSet& cells,
                              CodeOrigin origin);

/// Rewrites each store that may depend on a read of its cell, so that it passes the reads that it
/// depends on if the cell is shared; see node/race_checks/cell_access_log.h. `cells` are the local
/// variables that need cells. Returns false if `root` has no store; otherwise it may have new
/// assigned variables.
bool add_store_checks(Arena& arena, Expression*& root, const VariableSet& cells, CodeOrigin origin,
                      const SetterValues& setter_values);

}  // namespace alate
