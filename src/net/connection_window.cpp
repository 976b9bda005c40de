#include "net/connection_window.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxQueueDelay = 400ms;
/// A longer minimum delay is taken for a queue that other connections have filled.
constexpr Duration kMaxRoundTripTime = 600ms;
constexpr size_t kMinSize = 8 << 10;
constexpr size_t kFastPathFactor = 8;

}  // namespace

size_t ConnectionWindow::get_size() const {
  return is_assumed_fast_ && !has_been_slow_ ? kFastPathFactor * measured_size_ : measured_size_;
}

size_t ConnectionWindow::get_space() const {
  return get_size() - std::min(get_size(), unacknowledged_size_);
}

void ConnectionWindow::record_checkpoint(Instant now) {
  checkpoints_.push_back(
      {now, std::exchange(unchecked_size_, 0), unacknowledged_size_, is_half_full()});
}

void ConnectionWindow::handle_acknowledgement(Instant now) {
  if (checkpoints_.empty()) throw DecodeError("an acknowledgement answers no checkpoint");
  const Checkpoint checkpoint = checkpoints_.front();
  checkpoints_.pop_front();
  unacknowledged_size_ -= checkpoint.covered_size;

  const Duration delay = std::max<Duration>(now - checkpoint.time, 1us);
  min_delay_ = std::min({min_delay_, delay, kMaxRoundTripTime});
  const double ratio = Seconds(min_delay_ + kMaxQueueDelay) / delay;
  const auto size = static_cast<size_t>(checkpoint.unacknowledged_size * std::min(ratio, 2.0));
  if (ratio < 1) {
    has_been_slow_ = true;
    measured_size_ = std::max(size, kMinSize);
  } else if (checkpoint.was_half_full) {
    // Sparse traffic measures nothing, although it leaves up to a quarter unacknowledged.
    measured_size_ = std::max(size, measured_size_);
  }
}

}  // namespace alate
