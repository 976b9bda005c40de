#include "net/reactor_thread.h"

#include <csignal>

namespace alate {

void ReactorThread::start_thread() {
  // The thread inherits the mask, and must not take a signal that another thread waits for.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  thread_ = std::thread([this] { run_loop(); });
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

void ReactorThread::stop_thread() {
  is_stopped_ = true;
  reactor_.interrupt_wait();
  if (thread_.joinable()) thread_.join();
}

void ReactorThread::post_task(Reactor::Callback task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  reactor_.interrupt_wait();
}

void ReactorThread::run_loop() {
  while (!is_stopped_) {
    std::vector<Reactor::Callback> tasks;
    {
      const std::lock_guard lock(mutex_);
      tasks.swap(tasks_);
    }
    for (const Reactor::Callback& task : tasks) task();
    reactor_.flush_connections();
    reactor_.wait_for_events(reactor_.prepare_wait(Duration::max()));
    reactor_.dispatch_events();
  }
}

}  // namespace alate
