#pragma once

#include <functional>

#include "cluster/service.h"

namespace alate {

struct ObservedFrame {
  NodeId source;
  NodeId destination;
  ServiceId service;
  ByteView payload;
};

/// Only the tests' build of this layer can observe the frames that endpoints deliver.
#ifdef ALATE_REMOVABLE_SAFEGUARDS
inline std::function<void(const ObservedFrame&)> observe_frame = [](const ObservedFrame&) {};
#else
constexpr void observe_frame(const ObservedFrame& /*frame*/) {}
#endif

}  // namespace alate
