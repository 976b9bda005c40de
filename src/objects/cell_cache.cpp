#include "objects/cell_cache.h"

namespace alate {
namespace {

/// An older state is not worth the work that a rollback would discard.
constexpr Duration kMaxStateAge = std::chrono::seconds(1);
/// A cell that changes within this time is not cached until two replies agree.
constexpr Duration kMinStateLifetime = std::chrono::milliseconds(50);

}  // namespace

void CellCache::record_reply(CellState state) {
  const Instant now = Clock::now();
  const std::lock_guard guard(mutex_);
  if (state.version < version_) return;
  is_changing_ = state.version > version_ && now < update_time_ + kMinStateLifetime;
  store_state(state, now);
}

void CellCache::record_hint(CellState state) {
  const Instant now = Clock::now();
  const std::lock_guard guard(mutex_);
  if (state.version < version_) return;
  is_changing_ &= state.version == version_;
  store_state(state, now);
}

void CellCache::discard_content() {
  const std::lock_guard guard(mutex_);
  content_ = kAbsent;
  is_changing_ = true;
}

void CellCache::store_state(CellState state, Instant now) {
  update_time_ = now;
  if (state.content == kAbsent && state.version == version_) return;
  version_.store(state.version, std::memory_order_relaxed);
  content_ = state.content;
  content_mark_ = NodeObject::get_current_mark();
  mark_if_collecting(content_);
}

std::optional<CellState> CellCache::find_state() {
  const Instant now = Clock::now();
  const std::lock_guard guard(mutex_);
  if (content_ == kAbsent || is_changing_ || now > update_time_ + kMaxStateAge ||
      (content_.is_pointer() && content_mark_ != NodeObject::get_current_mark()))
    return std::nullopt;
  mark_if_collecting(content_);
  return CellState{content_, version_};
}

}  // namespace alate
