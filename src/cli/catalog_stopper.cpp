#include "cli/catalog_stopper.h"

#include <pthread.h>

namespace alate {

CatalogStopper::CatalogStopper(const ClusterDirectory& directory, CatalogSupervisor& supervisor)
    : directory_(directory), supervisor_(supervisor) {
  ::sigemptyset(&signals_);
  ::sigaddset(&signals_, kStopSignal);
  ::pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
}

CatalogStopper::~CatalogStopper() {
  if (!thread_.joinable()) return;
  stop_reason_ = StopReason::kFailure;  // The router has failed, or a node has crashed.
  ::kill(::getpid(), kStopSignal);
  thread_.join();
}

void CatalogStopper::start_catalog() {
  lock_ = directory_.try_lock(ClusterDirectory::kCatalogName);
  supervisor_.start_threads();
  thread_ = std::thread([this] {
    int signal_number = 0;
    ::sigwait(&signals_, &signal_number);
    stop_catalog();
  });
}

void CatalogStopper::stop_catalog() {
  std::call_once(stop_flag_, [this] {
    supervisor_.stop_threads(stop_reason_);
    lock_.reset();
  });
}

}  // namespace alate
