#include "process/workers/thread_priority.h"

#include <sched.h>
#include <unistd.h>

#include <future>
#include <thread>

namespace alate {
namespace {

constexpr std::chrono::milliseconds kRestorationDuration{200};

bool set_scheduling_class(pid_t thread_id, int policy) {
  const sched_param parameters{};
  return sched_setscheduler(thread_id, policy, &parameters) == 0;
}

// The trial is on a blocked thread, because a thread in the idle class may not run for seconds.
bool can_leave_idle_class() {
  std::promise<void> trial_end;
  std::thread subject([ended = trial_end.get_future()] { ended.wait(); });
  const sched_param parameters{};
  const bool can_leave =
      sched_getscheduler(0) == SCHED_OTHER &&
      pthread_setschedparam(subject.native_handle(), SCHED_IDLE, &parameters) == 0 &&
      pthread_setschedparam(subject.native_handle(), SCHED_OTHER, &parameters) == 0;
  subject.detach();
  trial_end.set_value();
  return can_leave;
}

}  // namespace

void ThreadPriority::set_idle_class(bool is_idle, Instant now) {
  if (is_idle) {
    static const bool kCanLeave = can_leave_idle_class();
    is_idle = kCanLeave && now >= normal_until_.load();
  }
  if (is_idle == (idle_thread_id_ != 0)) return;
  thread_local const pid_t kThreadId = gettid();
  // The id is set for as long as the thread may be in the idle class.
  if (is_idle) idle_thread_id_ = kThreadId;
  set_scheduling_class(0, is_idle ? SCHED_IDLE : SCHED_OTHER);
  if (!is_idle) idle_thread_id_ = 0;
}

void ThreadPriority::restore_normal_class(Instant now) {
  const pid_t thread_id = idle_thread_id_;
  if (thread_id == 0) return;
  normal_until_ = now + kRestorationDuration;
  set_scheduling_class(thread_id, SCHED_OTHER);
}

}  // namespace alate
