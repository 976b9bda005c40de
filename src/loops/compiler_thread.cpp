#include "loops/compiler_thread.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <system_error>
#include <thread>

#include "base/resource_usage.h"
#include "loops/settings.h"
#include "loops/translation/graph.h"
#include "value/error.h"
#include "value/mutator_scope.h"

namespace alate::loops {
namespace {

constexpr size_t kMaxQueueLength = 32;

void run_compilation(const Compilation& compilation) {
  constexpr const char* kLacksMemory = "could not be compiled for lack of memory";
  // On an overloaded machine, elapsed time would be mostly that of other threads.
  const Duration start = get_thread_cpu_time();
  CompilationResult result;
  try {
    result.object = &compilation.compile(compilation.profile);
  } catch (Unsupported& unsupported) {
    result.obstacle = std::move(unsupported.reason);
  } catch (const SchemeError&) {
    result.obstacle = kLacksMemory;
  } catch (const std::bad_alloc&) {
    result.obstacle = kLacksMemory;
  }
  result.nanoseconds = std::chrono::nanoseconds(get_thread_cpu_time() - start).count();
  compilation.finish(std::move(result));
}

/// Shows the node collector what a queued Compilation refers to.
class CompilationRoots final : public NodeObject {
 public:
  CompilationRoots(const Code& owner, std::shared_ptr<const Compilation> compilation)
      : NodeObject(ObjectType::kHandle), owner_(owner), compilation_(std::move(compilation)) {
    count_external_allocation(compilation_->profile.get_memory_size());
    CompilationRoots::trace();
  }

  const Compilation& get_compilation() const { return *compilation_; }
  void trace() const override {
    owner_.mark();
    compilation_->profile.mark_code();
  }

 private:
  const Code& owner_;
  const std::shared_ptr<const Compilation> compilation_;
};

class CompilerThread {
 public:
  /// Never destroyed, because the thread never ends.
  static CompilerThread& get_instance() {
    static auto* const instance = new CompilerThread;
    return *instance;
  }

  bool try_enqueue(const Code& owner, const std::shared_ptr<const Compilation>& compilation) {
    std::unique_lock lock(mutex_);
    if (queue_.size() >= kMaxQueueLength) return false;
    try {
      if (!has_thread_) start_thread();
      queue_.emplace_back(*new CompilationRoots(owner, compilation));
    } catch (const std::system_error&) {
      return false;
    } catch (const SchemeError&) {
      return false;
    }
    lock.unlock();
    queue_grown_.notify_one();
    return true;
  }

  void await_submitted() {
    std::unique_lock lock(mutex_);
    compilation_finished_.wait(lock, [this, expected_count = finished_count_ + queue_.size()] {
      return finished_count_ >= expected_count;
    });
  }

 private:
  void start_thread() {
    std::thread thread([this] { run_thread(); });
    has_thread_ = true;
    pthread_setname_np(thread.native_handle(), "alate-compiler");
    // In this class, a wakeup does not preempt the worker that submitted the work. The thread may
    // have inherited the idle class from that worker.
    const sched_param parameters{};
    if (sched_getscheduler(getpid()) == SCHED_OTHER)
      pthread_setschedparam(thread.native_handle(), SCHED_BATCH, &parameters);
    thread.detach();
  }

  [[noreturn]] void run_thread() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_BLOCK, &all_signals, nullptr);
    for (std::unique_lock lock(mutex_);;) {
      queue_grown_.wait(lock, [this] { return !queue_.empty(); });
      const MutatorScope mutator;
      const auto& roots = queue_.front().get_object<const CompilationRoots>();
      lock.unlock();
      const PayerScope payer(roots.get_payer());
      run_compilation(roots.get_compilation());
      lock.lock();
      queue_.pop_front();
      ++finished_count_;
      compilation_finished_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable queue_grown_;
  std::condition_variable compilation_finished_;
  std::deque<Pinned> queue_;  ///< The first is running.
  size_t finished_count_ = 0;
  bool has_thread_ = false;
};

/// A thread that has submitted work awaits it when it ends, so that no compilation runs while the
/// OS process destroys its static objects.
struct ThreadExitBarrier {
  ~ThreadExitBarrier() { CompilerThread::get_instance().await_submitted(); }
};

}  // namespace

void submit_compilation(const Code& owner, Compilation compilation) {
  const auto shared = std::make_shared<const Compilation>(std::move(compilation));
  if (get_settings().is_eager || !CompilerThread::get_instance().try_enqueue(owner, shared))
    return run_compilation(*shared);
  thread_local const ThreadExitBarrier barrier;
}

}  // namespace alate::loops
