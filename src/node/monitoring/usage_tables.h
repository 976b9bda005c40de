#pragma once

#include <string>

#include "node/monitoring/usage_report.h"

// The tables of `alate top` and the live page. Rates are over the interval between two samples, and
// `view` is node, user, job, cell or map.

namespace alate {

/// A JSON object with an array of rows under the plural of `view`; if `view` is empty, of each
/// view.
std::string format_usage_json(const ClusterUsage& previous, const ClusterUsage& current,
                              const std::string& view);

/// Aligned columns under a header line.
std::string format_usage_text(const ClusterUsage& previous, const ClusterUsage& current,
                              const std::string& view);

}  // namespace alate
