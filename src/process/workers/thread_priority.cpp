// A holder of a core token that is its node's only worker runs batch work in the idle scheduling
// class while over half of the tokens are held. It returns to the normal class if that stalls it
// for 10 to 20 ms. Such a worker also enters that class, without a token, for a call that lasts
// over 30 ms while it shares a CPU.
//
// A node of `cluster start` with several workers lowers their niceness to -10, except while they
// run batch work.

#include "process/workers/thread_priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>

#include "base/background_thread.h"
#include "base/resource_usage.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kRestorationDuration{200};
constexpr int kNicenessBoost = 10;

bool set_scheduling_class(pid_t thread_id, int policy) {
  const sched_param parameters{};
  return sched_setscheduler(thread_id, policy, &parameters) == 0;
}

// The trial is on a blocked thread, because a thread in the idle class may not run for seconds.
bool can_leave_idle_class() {
  std::promise<void> trial_end;
  const auto trial_start = std::make_shared<std::promise<pid_t>>();
  std::future<pid_t> started = trial_start->get_future();
  start_background_thread("alate-trial", [trial_start, ended = trial_end.get_future().share()] {
    trial_start->set_value(gettid());
    ended.wait();
  });
  const pid_t thread_id = started.get();
  const bool can_leave = sched_getscheduler(0) == SCHED_OTHER &&
                         set_scheduling_class(thread_id, SCHED_IDLE) &&
                         set_scheduling_class(thread_id, SCHED_OTHER);
  trial_end.set_value();
  return can_leave;
}

}  // namespace

void set_thread_boosted(bool is_boosted) {
  static const int kProcessNiceness = getpriority(PRIO_PROCESS, getpid());
  if (kProcessNiceness != 0) return;
  [[maybe_unused]] thread_local const bool resets_on_fork =
      set_scheduling_class(0, sched_getscheduler(0) | SCHED_RESET_ON_FORK);
  setpriority(PRIO_PROCESS, 0, is_boosted ? -kNicenessBoost : 0);
}

void ThreadPriority::attach_thread() {
  thread_id_ = gettid();
  pthread_getcpuclockid(pthread_self(), &cpu_clock_);
}

Duration ThreadPriority::read_cpu_time() const { return get_thread_cpu_time(cpu_clock_); }

bool ThreadPriority::is_in_idle_class() const {
  return sched_getscheduler(thread_id_) == SCHED_IDLE;
}

bool ThreadPriority::is_runnable() const { return read_process_state(thread_id_) == 'R'; }

bool ThreadPriority::may_enter_idle_class(Instant now) const {
  static const bool kCanLeave = can_leave_idle_class();
  return kCanLeave && now >= normal_until_.load();
}

void ThreadPriority::set_idle_class(bool is_idle, Instant now) {
  is_idle = is_idle && may_enter_idle_class(now);
  if (is_idle == is_idle_) return;
  is_idle_ = is_idle;
  set_scheduling_class(0, is_idle ? SCHED_IDLE : SCHED_OTHER);
}

void ThreadPriority::impose_idle_class(Instant now) {
  if (!may_enter_idle_class(now)) return;
  set_scheduling_class(thread_id_, SCHED_IDLE);
  is_idle_ = true;
}

void ThreadPriority::restore_normal_class(Instant now) {
  if (!is_in_idle_class() || !may_enter_idle_class(Instant::max())) return;
  normal_until_ = now + kRestorationDuration;
  set_scheduling_class(thread_id_, SCHED_OTHER);
}

void undo_inherited_idle_class(pthread_t thread) {
  const sched_param parameters{};
  if (sched_getscheduler(0) == SCHED_IDLE && sched_getscheduler(getpid()) == SCHED_OTHER)
    pthread_setschedparam(thread, SCHED_OTHER, &parameters);
}

}  // namespace alate
