#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "cluster/channel/endpoint.h"
#include "cluster/storage/callback_guard.h"

namespace alate {

/// One step takes about a millisecond, so the size of a table never delays the event loop.
inline constexpr size_t kScanStepSize = 500;
inline constexpr std::chrono::milliseconds kScanStepInterval{2};

/// Visits the entries of an ordered map in steps. The map may change at any time, also in `visit`.
template <typename Map>
class IncrementalScan {
 public:
  using Key = typename Map::key_type;
  using Visitor = std::function<void(const Key&)>;

  IncrementalScan(Endpoint& endpoint, const Map& map, Visitor visit,
                  std::function<void()> on_end = nullptr)
      : endpoint_(endpoint), map_(map), visit_(std::move(visit)), on_end_(std::move(on_end)) {}

  /// Every entry is visited after this call. A scan that is running finishes first.
  void request_scan() {
    if (std::exchange(is_running_, true)) {
      is_repeat_requested_ = true;
    } else {
      schedule_step(Duration::zero());
    }
  }
  bool is_running() const { return is_running_; }

 private:
  void schedule_step(Duration delay) {
    endpoint_.start_timer(delay, guard_.wrap([this] { run_step(); }));
  }

  void run_step() {
    for (size_t count = 0; count < kScanStepSize; ++count) {
      const auto entry = cursor_ ? map_.upper_bound(*cursor_) : map_.begin();
      if (entry == map_.end()) return finish_scan();
      cursor_ = entry->first;
      visit_(*cursor_);
    }
    schedule_step(kScanStepInterval);
  }

  void finish_scan() {
    cursor_.reset();
    is_running_ = std::exchange(is_repeat_requested_, false);
    if (is_running_) return schedule_step(kScanStepInterval);
    if (on_end_) on_end_();
  }

  Endpoint& endpoint_;
  const Map& map_;
  Visitor visit_;
  std::function<void()> on_end_;
  std::optional<Key> cursor_;
  bool is_running_ = false;
  bool is_repeat_requested_ = false;
  CallbackGuard guard_;
};

template <typename Container>
void destroy_incrementally(Endpoint& endpoint, Container container) {
  for (size_t count = 0; count < kScanStepSize && !container.empty(); ++count) {
    container.erase(container.begin());
  }
  if (container.empty()) return;
  endpoint.start_timer(kScanStepInterval,
                       [&endpoint, rest = std::make_shared<Container>(std::move(container))] {
                         destroy_incrementally(endpoint, std::move(*rest));
                       });
}

}  // namespace alate
