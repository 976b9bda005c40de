#include "cluster/tasks/retained_scopes.h"

#include <utility>

namespace alate {
namespace {

constexpr Duration kReleaseInterval = std::chrono::seconds(5);
/// Bounds one hold of the node's lock.
constexpr size_t kScopesPerStep = 1024;
/// More than one, so that the queue shrinks. Small, because one frame may finish many calls.
constexpr size_t kScopesPerRetention = 4;

}  // namespace

void RetainedScopes::ReleaseQueue::push_serial(uint64_t serial) {
  const std::scoped_lock lock(mutex);
  serials.push_back(serial);
}

std::optional<uint64_t> RetainedScopes::ReleaseQueue::pop_serial() {
  const std::scoped_lock lock(mutex);
  if (serials.empty()) return std::nullopt;
  const uint64_t serial = serials.front();
  serials.pop_front();
  return serial;
}

std::shared_ptr<void> RetainedScopes::retain_scope(uint64_t serial) {
  end_released_scopes(kScopesPerRetention);
  ++open_count_;
  schedule_release(kReleaseInterval);
  return {nullptr, [queue = queue_, serial](void* /*pointer*/) { queue->push_serial(serial); }};
}

bool RetainedScopes::end_released_scopes(size_t max_count) {
  for (size_t count = 0; count < max_count; ++count) {
    const std::optional<uint64_t> serial = queue_->pop_serial();
    if (!serial) return true;
    --open_count_;
    scopes_.end_scope(*serial, {}, /*may_have_members=*/true);
  }
  return false;
}

void RetainedScopes::schedule_release(Duration delay) {
  if (open_count_ == 0 || std::exchange(is_timer_running_, true)) return;
  endpoint_.start_timer(delay, [this] {
    is_timer_running_ = false;
    // A delay of zero would continue in the same hold of the node's lock.
    schedule_release(end_released_scopes(kScopesPerStep) ? kReleaseInterval : Duration(1));
  });
}

}  // namespace alate
