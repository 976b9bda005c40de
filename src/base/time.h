#pragma once

#include <chrono>

namespace alate {

using Clock = std::chrono::steady_clock;
using Instant = Clock::time_point;
using Duration = Clock::duration;
using Seconds = std::chrono::duration<double>;

}  // namespace alate
