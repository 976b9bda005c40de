#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>

#include "cluster/scopes/scope_home.h"

namespace alate {

/// The scopes of finished `async` calls, each of which stays open while its guard exists.
class RetainedScopes {
 public:
  RetainedScopes(Endpoint& endpoint, ScopeHome& scopes) : endpoint_(endpoint), scopes_(scopes) {}

  /// Returns the guard, which any thread may destroy. Also ends released scopes, so that those
  /// cannot accumulate at any rate of calls.
  std::shared_ptr<void> retain_scope(uint64_t serial);

 private:
  struct ReleaseQueue {
    void push_serial(uint64_t serial);
    std::optional<uint64_t> pop_serial();

    std::mutex mutex;
    std::deque<uint64_t> serials;
  };

  /// Returns whether it has emptied the queue.
  bool end_released_scopes(size_t max_count);
  void schedule_release(Duration delay);

  Endpoint& endpoint_;
  ScopeHome& scopes_;
  const std::shared_ptr<ReleaseQueue> queue_ = std::make_shared<ReleaseQueue>();
  size_t open_count_ = 0;
  bool is_timer_running_ = false;
};

}  // namespace alate
