#pragma once

#include <atomic>
#include <csignal>
#include <mutex>
#include <optional>
#include <thread>

#include "cli/cluster_directory.h"
#include "etcd/supervisor.h"

namespace alate {

/// Lets `cluster stop` end a router's catalog member before the nodes. Otherwise its log would go
/// on to record files that its store no longer receives, and a backup of it would lack them.
class CatalogStopper {
 public:
  /// Sent to the holder of the lock ClusterDirectory::kCatalogName, which releases it when done.
  static constexpr int kStopSignal = SIGUSR1;

  /// Blocks kStopSignal, so it must precede the other threads. `supervisor` must outlive it.
  CatalogStopper(const ClusterDirectory& directory, CatalogSupervisor& supervisor);
  ~CatalogStopper();

  /// Starts the supervisor's threads.
  void start_catalog();
  /// Thread-safe. Returns once the member has stopped.
  void stop_catalog();

 private:
  using StopReason = CatalogSupervisor::StopReason;

  const ClusterDirectory& directory_;
  CatalogSupervisor& supervisor_;
  sigset_t signals_{};
  std::optional<FileDescriptor> lock_;
  std::atomic<StopReason> stop_reason_ = StopReason::kOperatorRequest;
  std::once_flag stop_flag_;
  std::thread thread_;
};

}  // namespace alate
