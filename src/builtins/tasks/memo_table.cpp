#include "builtins/tasks/memo_table.h"

#include "cluster/channel/endpoint.h"
#include "node/node.h"

namespace alate {
namespace {

constexpr size_t kMaxByteCount = size_t{64} << 20;
constexpr Duration kIdleTimeout = std::chrono::seconds(10);

size_t get_entry_size(const Bytes& key, const MemoTable::Entry& entry) {
  constexpr size_t kOverheadSize = 256;
  return kOverheadSize + key.size() + (entry.result ? entry.result->bytes.size() : 0);
}

}  // namespace

MemoTable& MemoTable::get_instance() {
  static auto* table = new MemoTable;
  return *table;
}

MemoTable::Entry MemoTable::ensure_entry(const Bytes& key, Value pid) {
  const Instant now = Clock::now();
  std::unique_lock lock(mutex_);
  if (byte_count_ > kMaxByteCount) erase_entries(Instant::max());
  const auto [position, is_new] = entries_.try_emplace(key, Entry{nullptr, pid, now});
  if (is_new) byte_count_ += get_entry_size(key, position->second);
  if (position->second.result) position->second.last_use_time = now;
  Entry entry = position->second;
  const bool needs_timer = !std::exchange(is_expiry_scheduled_, true);
  lock.unlock();
  if (needs_timer) {
    const NodeLock node_lock;
    schedule_expiry();
  }
  return entry;
}

void MemoTable::complete_entry(const Bytes& key, std::shared_ptr<const Payload> result,
                               uint64_t observed_revision) {
  ensure_entry(key, kFalse);  // It may have expired during a long call.
  const std::lock_guard lock(mutex_);
  const auto position = entries_.find(key);
  if (position == entries_.end() || position->second.result) return;
  if (result) byte_count_ += result->bytes.size();
  position->second = {std::move(result), kFalse, Clock::now(), observed_revision};
}

void MemoTable::schedule_expiry() {
  get_node().get_endpoint().start_timer(kIdleTimeout, [this] {
    const std::lock_guard lock(mutex_);
    erase_entries(Clock::now() - kIdleTimeout);
    is_expiry_scheduled_ = !entries_.empty();
    if (is_expiry_scheduled_) schedule_expiry();
  });
}

void MemoTable::erase_entries(Instant min_use_time) {
  boost::unordered::erase_if(entries_, [&](const auto& pair) {
    if (pair.second.last_use_time >= min_use_time) return false;
    byte_count_ -= get_entry_size(pair.first, pair.second);
    return true;
  });
  entries_.rehash(0);
}

}  // namespace alate
