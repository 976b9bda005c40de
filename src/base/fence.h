#pragma once

#include <cstdint>
#include <string>
#include <tuple>

#include "base/ids.h"

namespace alate {

/// Names processes that must not run: those that exist, and those that start or arrive later.
struct Fence {
  enum class Kind : uint8_t {
    kEvaluation,  ///< The evaluation `id.serial` of the client `id.node`.
    kJob,         ///< Every run of the job `name`.
    kUser,        ///< Everything of the user `name`.
  };

  Kind kind = Kind::kEvaluation;
  GlobalId id;
  std::string name;

  friend bool operator<(const Fence& left, const Fence& right) {
    return std::tie(left.kind, left.id, left.name) < std::tie(right.kind, right.id, right.name);
  }
};

}  // namespace alate
