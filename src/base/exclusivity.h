#pragma once

#include <cstdint>

namespace alate {

/// Why an attempt must be the only one of its task. Each reason implies the earlier ones.
enum class Exclusivity : uint8_t {
  kNone,
  kOutput,      ///< A drain may still restart its job, whose log then restarts too.
  kDatasetPut,  ///< A drain waits for its job.
};

}  // namespace alate
