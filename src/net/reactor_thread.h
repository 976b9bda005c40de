#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "net/reactor.h"

namespace alate {

/// A Reactor and the thread that drives it.
class ReactorThread {
 public:
  ~ReactorThread() { stop_thread(); }

  /// While the thread runs, only it may use the result.
  Reactor& get_reactor() { return reactor_; }

  void start_thread();
  /// Waits for the running callback. Tasks that have not started may never run.
  void stop_thread();
  /// Runs `task` on the thread, after those posted earlier. Thread-safe.
  void post_task(Reactor::Callback task);

 private:
  void run_loop();

  Reactor reactor_;
  std::mutex mutex_;
  std::vector<Reactor::Callback> tasks_;
  std::atomic<bool> is_stopped_ = false;
  std::thread thread_;
};

}  // namespace alate
