#include "cluster/storage/datasets/load_limiter.h"

#include <algorithm>

namespace alate {
namespace {

using namespace std::chrono_literals;

// Buffers and garbage are within the quarter of --max-memory for which nobody is charged.
constexpr int64_t kBufferDivisor = 16;
constexpr int64_t kGarbageDivisor = 16;
/// More concurrent reads only lengthen the queue of the disk.
constexpr int64_t kMaxBufferBytes = 256 << 20;
constexpr int64_t kMinFileBytes = 256 << 10;
/// A load that takes longer is waiting for a failed node or disk, and must not delay the others.
constexpr Duration kStallTimeout = 2s;
constexpr Duration kStallTimeoutPerByte = 50ns;

}  // namespace

void LoadLimiter::acquire_buffer(const FileRecord& file, StartFunction start_load) {
  if (file.is_inline()) return start_load([] {});
  waiting_loads_.emplace_back(std::max<int64_t>(file.size, kMinFileBytes), std::move(start_load));
  start_loads();
}

int64_t LoadLimiter::compute_garbage_limit() const {
  return context_.quota.get_machine_room() < 0 ? 0
                                               : context_.quota.get_max_bytes() / kGarbageDivisor;
}

void LoadLimiter::add_garbage(int64_t byte_count) {
  garbage_bytes_ += byte_count;
  collect_excess_garbage();
}

void LoadLimiter::collect_excess_garbage() {
  if (garbage_bytes_ <= compute_garbage_limit() / 2 || std::exchange(is_collecting_, true)) return;
  context_.host.collect_garbage(guard_.wrap([this, byte_count = garbage_bytes_] {
    is_collecting_ = false;
    garbage_bytes_ -= byte_count;
    collect_excess_garbage();
    start_loads();
  }));
}

void LoadLimiter::start_loads() {
  if (std::exchange(is_starting_, true)) return;
  const int64_t max_buffer_bytes =
      std::min(kMaxBufferBytes, context_.quota.get_max_bytes() / kBufferDivisor);
  while (!waiting_loads_.empty() && buffer_bytes_ < max_buffer_bytes) {
    if (garbage_bytes_ > compute_garbage_limit()) {
      collect_excess_garbage();
      break;
    }
    const int64_t size = waiting_loads_.front().first;
    const StartFunction start_load = std::move(waiting_loads_.front().second);
    waiting_loads_.pop_front();
    buffer_bytes_ += size;
    const auto timer = std::make_shared<std::optional<TimerId>>();
    const ReleaseFunction release_buffer = [=, this] {
      if (!*timer) return;
      context_.endpoint.cancel_timer(*std::exchange(*timer, std::nullopt));
      buffer_bytes_ -= size;
      start_loads();
    };
    *timer =
        context_.endpoint.start_timer(kStallTimeout + kStallTimeoutPerByte * size, release_buffer);
    start_load(release_buffer);
  }
  is_starting_ = false;
}

}  // namespace alate
