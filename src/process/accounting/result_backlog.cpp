// An account's further tasks wait while results of 8 MiB or 1/8 of its share are in transit, or of
// 256 KiB once its service exceeds 50 ms.

#include "process/accounting/result_backlog.h"

namespace alate {
namespace {

constexpr size_t kMaxInteractiveBacklog = 8 << 20;
/// The results of batch work must not queue ahead of others' frames.
constexpr size_t kMaxBatchBacklog = 256 << 10;

size_t get_max_backlog(Account& account) {
  const bool is_batch = !account.get_service().is_interactive();
  return std::min(account.get_memory_limit() / 8,
                  is_batch ? kMaxBatchBacklog : kMaxInteractiveBacklog);
}

void remove_from_backlog(Runtime& runtime, MemoryShare& share, size_t byte_count) {
  std::unique_lock guard(share.mutex);
  if ((share.result_backlog_bytes -= byte_count) > share.awaited_backlog_bytes) return;
  share.awaited_backlog_bytes = 0;
  const std::vector<Value> pids = std::exchange(share.unstarted_task_pids, {});
  guard.unlock();
  for (const Value pid : pids) runtime.wake_process(pid);
}

}  // namespace

std::shared_ptr<void> add_to_result_backlog(Runtime& runtime, MemoryShare& share,
                                            size_t byte_count) {
  share.result_backlog_bytes += byte_count;
  // A channel may keep the result after the runtime and its shares are gone.
  return {&share, [&runtime, weak_share = share.weak_from_this(), byte_count](void*) {
            if (const MemorySharePtr owner = weak_share.lock())
              remove_from_backlog(runtime, *owner, byte_count);
          }};
}

bool wait_for_result_backlog(Account& account, Value pid) {
  MemoryShare& share = account.get_share();
  if (share.result_backlog_bytes == 0) return false;
  const std::lock_guard guard(share.mutex);
  const size_t max_bytes = get_max_backlog(account);
  if (share.result_backlog_bytes <= max_bytes) return false;
  share.awaited_backlog_bytes = std::max(share.awaited_backlog_bytes, max_bytes / 4 * 3);
  share.unstarted_task_pids.push_back(pid);
  return true;
}

}  // namespace alate
