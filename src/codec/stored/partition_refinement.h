#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace alate {

/// A labeled edge to two vertices, which may be the same one.
struct RefinementEdge {
  size_t source;
  size_t label;
  size_t first_target;
  size_t second_target;
};

/// Returns a class for each vertex, below the vertex count. They form the coarsest partition in
/// which the vertices of a class have the same label and the same multiset of edges into classes. A
/// vertex changes its class at most a logarithmic number of times.
std::vector<size_t> refine_partition(std::span<const uint64_t> vertex_labels,
                                     std::span<const RefinementEdge> edges);

}  // namespace alate
