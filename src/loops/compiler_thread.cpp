#include "loops/compiler_thread.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <condition_variable>
#include <list>
#include <mutex>
#include <system_error>

#include "base/background_thread.h"
#include "base/compilation_timer.h"
#include "base/resource_usage.h"
#include "loops/settings.h"
#include "loops/translation/graph.h"
#include "loops/translation/step_budget.h"
#include "value/error.h"
#include "value/mutator_scope.h"

namespace alate::loops {
namespace {

constexpr size_t kMaxQueueLength = 32;

/// A third of the expected duration, which is proportional to the code that has run.
Duration compute_start_timeout(const Profile& profile) {
  constexpr std::chrono::nanoseconds kTimePerInstruction(1'500);
  int64_t count = 0;
  for (const Profile::Scope& scope : profile.scopes)
    count += std::ranges::count_if(scope.sites, [](const auto& site) { return site.count > 0; });
  return count * kTimePerInstruction;
}

void run_compilation(const Compilation& compilation) {
  constexpr const char* kLacksMemory = "could not be compiled for lack of memory";
  const CompilationTimer timer;
  // On an overloaded machine, elapsed time would be mostly that of other threads.
  const Duration start = get_thread_cpu_time();
  CompilationResult result;
  try {
    const StepBudget budget;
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
    const Instant deadline = Clock::now() + compute_start_timeout(compilation->profile);
    std::unique_lock lock(mutex_);
    if (queue_.size() >= kMaxQueueLength) return false;
    try {
      if (!has_thread_) start_thread();
      queue_.push_back({Pinned(*new CompilationRoots(owner, compilation)), compilation->key,
                        deadline, ++last_serial_});
    } catch (const std::system_error&) {
      return false;
    } catch (const SchemeError&) {
      return false;
    }
    lock.unlock();
    queue_grown_.notify_one();
    return true;
  }

  void run_overdue(const void* key) {
    std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return;
    const auto entry = std::ranges::find(queue_, key, &Entry::key);
    if (entry != queue_.end() && !entry->has_started && Clock::now() >= entry->deadline)
      run_entry(lock, entry);
  }

  void await_submitted() {
    std::unique_lock lock(mutex_);
    compilation_finished_.wait(lock, [this, serial = last_serial_] {
      return queue_.empty() || queue_.front().serial > serial;
    });
  }

 private:
  struct Entry {
    Pinned roots;
    const void* key;
    Instant deadline;
    uint64_t serial;
    bool has_started = false;
  };

  void run_entry(std::unique_lock<std::mutex>& lock, std::list<Entry>::iterator entry) {
    entry->has_started = true;
    const auto& roots = entry->roots.get_object<const CompilationRoots>();
    lock.unlock();
    run_compilation(roots.get_compilation());
    lock.lock();
    queue_.erase(entry);
    compilation_finished_.notify_all();
  }

  void start_thread() {
    start_background_thread("alate-compiler", [this] { run_thread(); });
    has_thread_ = true;
  }

  [[noreturn]] void run_thread() {
    // In this class, a wakeup does not preempt the worker that submitted the work.
    const sched_param parameters{};
    if (sched_getscheduler(getpid()) == SCHED_OTHER)
      sched_setscheduler(0, SCHED_BATCH, &parameters);
    for (std::unique_lock lock(mutex_);;) {
      auto entry = queue_.end();
      queue_grown_.wait(lock, [&] {
        entry = std::ranges::find(queue_, false, &Entry::has_started);
        return entry != queue_.end();
      });
      const MutatorScope mutator;
      const PayerScope payer(entry->roots.get_object<const NodeObject>().get_payer());
      run_entry(lock, entry);
    }
  }

  std::mutex mutex_;
  std::condition_variable queue_grown_;
  std::condition_variable compilation_finished_;
  std::list<Entry> queue_;  ///< Including those that are running.
  uint64_t last_serial_ = 0;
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
  if (shared->is_synchronous || get_settings().is_eager ||
      !CompilerThread::get_instance().try_enqueue(owner, shared))
    return run_compilation(*shared);
  thread_local const ThreadExitBarrier barrier;
}

void run_overdue_compilation(const void* key) { CompilerThread::get_instance().run_overdue(key); }

}  // namespace alate::loops
