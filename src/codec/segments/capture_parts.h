#pragma once

#include <string_view>
#include <vector>

#include "codec/flat_graph.h"
#include "codec/segments/source_identities.h"

namespace alate {

inline constexpr size_t kMinCapturePartSize = 2048;
/// A larger graph that is sent repeatedly is moved instead; see large_graph.h.
inline constexpr size_t kMaxSplitCaptureSize = size_t{4} << 20;

/// Freezes each large, self-contained structure below the closures of `graph` by itself, so that
/// its hash does not depend on the other captured variables. Returns the rest, with its words in
/// `storage`. The hash of a part covers the `identities` of its objects, which are then removed.
FlatGraph split_capture(const FlatGraph& graph, std::vector<SourceIdentity>& identities,
                        std::vector<Value>& storage);

/// If the cell content `graph` is large, or points to a large segment or to very many, freezes the
/// small structures near its root by themselves, so that a later content that reuses one does not
/// keep the rest alive. Returns the rest, with its words in `storage`.
FlatGraph split_content(const FlatGraph& graph, std::string_view subject,
                        uint32_t cell_segment_count, std::vector<Value>& storage);

}  // namespace alate
