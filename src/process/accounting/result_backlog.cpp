#include "process/accounting/result_backlog.h"

namespace alate {
namespace {

size_t get_max_backlog(const MemoryShare& share) { return share.get_limit() / 8; }

void remove_from_backlog(Runtime& runtime, MemoryShare& share, size_t byte_count) {
  std::unique_lock guard(share.mutex);
  if ((share.result_backlog_bytes -= byte_count) > get_max_backlog(share) / 2) return;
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

bool wait_for_result_backlog(MemoryShare& share, Value pid) {
  if (share.result_backlog_bytes == 0) return false;
  const std::lock_guard guard(share.mutex);
  if (share.result_backlog_bytes <= get_max_backlog(share)) return false;
  share.unstarted_task_pids.push_back(pid);
  return true;
}

}  // namespace alate
