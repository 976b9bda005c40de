#pragma once

#include "compiler/expander/scope.h"

namespace alate {

/// Returns the built-in names, and those of `other_names`, that are closest in spelling to `name`.
std::vector<std::string> find_similar_names(std::string_view name,
                                            std::vector<std::string> other_names = {});

/// Returns the likely fix for a reference to `name`, which has no value in `scope`.
std::optional<std::string> suggest_for_unbound_name(std::string_view name, TopLevelScope& scope);

}  // namespace alate
