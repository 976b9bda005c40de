#include "base/background_thread.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <system_error>

namespace alate {
namespace {

struct ThreadStart {
  const char* name;
  std::function<void()> function;
};

void* run_thread(void* argument) {
  const std::unique_ptr<ThreadStart> start(static_cast<ThreadStart*>(argument));
  pthread_setname_np(pthread_self(), start->name);
  start->function();
  return nullptr;
}

struct CallbackGate {
  std::shared_mutex mutex;  ///< Shared by the running callbacks.
  std::atomic<uint64_t> generation = 0;
};

CallbackGate& get_gate() {
  static auto* const gate = new CallbackGate;
  return *gate;
}

}  // namespace

void start_background_thread(const char* name, std::function<void()> function) {
  auto start = std::make_unique<ThreadStart>(ThreadStart{name, std::move(function)});
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  // pthread_detach reads the descriptor of a thread that may just have exited, and can crash.
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  if (sched_getscheduler(0) == SCHED_IDLE && sched_getscheduler(getpid()) == SCHED_OTHER) {
    pthread_attr_setinheritsched(&attributes, PTHREAD_EXPLICIT_SCHED);
    pthread_attr_setschedpolicy(&attributes, SCHED_OTHER);
  }
  // The thread inherits the mask, and must not take a signal that another thread waits for.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  pthread_t thread;
  ThreadStart* const argument = start.release();
  const int error = pthread_create(&thread, &attributes, run_thread, argument);
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  pthread_attr_destroy(&attributes);
  if (error == 0) return;
  start.reset(argument);
  throw std::system_error(error, std::generic_category(), "cannot start a thread");
}

std::function<void()> bind_to_node(std::function<void()> callback) {
  return [generation = get_gate().generation.load(), callback = std::move(callback)] {
    const std::shared_lock lock(get_gate().mutex);
    if (get_gate().generation == generation) callback();
  };
}

void cancel_node_callbacks() {
  const std::lock_guard lock(get_gate().mutex);
  ++get_gate().generation;
}

}  // namespace alate
