#include "cli/termination_watcher.h"

#include <semaphore.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

namespace alate {
namespace {

sem_t wakeup;
std::atomic<int> received_signal = 0;

void record_signal(int signal_number) {
  received_signal = signal_number;
  std::signal(signal_number, SIG_DFL);
  sem_post(&wakeup);
}

}  // namespace

TerminationWatcher::TerminationWatcher(std::function<void()> clean_up) {
  sem_init(&wakeup, 0, 0);
  thread_ = std::thread([clean_up = std::move(clean_up)] {
    while (sem_wait(&wakeup) != 0) continue;
    if (received_signal == 0) return;
    clean_up();
    std::signal(received_signal, SIG_DFL);  // An InterruptHandler may have been installed since.
    kill(getpid(), received_signal);
  });
  for (const int signal_number : {SIGTERM, SIGHUP, SIGINT}) {
    struct sigaction previous {};
    if (sigaction(signal_number, nullptr, &previous) != 0 || previous.sa_handler != SIG_DFL)
      continue;
    std::signal(signal_number, record_signal);
    handled_signals_.push_back(signal_number);
  }
}

TerminationWatcher::~TerminationWatcher() {
  for (const int signal_number : handled_signals_) std::signal(signal_number, SIG_DFL);
  sem_post(&wakeup);
  thread_.join();
}

}  // namespace alate
