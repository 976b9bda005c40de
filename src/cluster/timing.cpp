#include "cluster/timing.h"

#include "cluster/channel/endpoint.h"

namespace alate {

constexpr Timing kDefaultTiming;

}  // namespace alate
