#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <vector>

#include "codec/flat_graph.h"

// Code refers to its literals in place. A send that reaches one of them through data as well must
// refer to it too, not copy it, so that the receiver has one object.

namespace alate {

using LiteralSet = boost::unordered_flat_set<Value>;

/// The literals that are constants of the code that `graph` reaches.
std::vector<Value> list_code_literals(const FlatGraph& graph);

/// Adds `literal` and all of its parts to `literals`.
void add_literal_parts(Value literal, LiteralSet& literals);

}  // namespace alate
