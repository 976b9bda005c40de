#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "net/connector.h"

namespace alate {

struct SupervisorOptions {
  std::filesystem::path state_directory;  ///< Absolute. No other supervisor may be using it.
  Bytes secret;
  std::string machine;
  std::string address;  ///< Of a port whose router passes streams to this supervisor.
  std::vector<std::string> join_addresses;
  /// The operator has declared that no other machine has joined. No store may join.
  bool is_single_machine = false;
  bool is_loopback_only = false;  ///< No other host can dial `address`.
  /// It replaces a supervisor that has run etcd beside the same nodes, so the disk is current.
  bool is_replacement = false;
  /// Runs on any thread while a start or a stop reads etcd's files.
  std::function<void()> on_progress = [] {};
};

/// Runs a store's etcd member and catalog gateway on threads of its own, in the OS process of the
/// store's router.
class CatalogSupervisor : public CatalogPort {
 public:
  /// Peers stop waiting for the copies of a store only if the operator has stopped it.
  enum class StopReason : uint8_t { kOperatorRequest, kFailure };

  /// Call it once the router listens, so that a failed start does not create a cluster.
  virtual void start_threads() = 0;
  /// Moves leadership away, stops etcd and records a clean stop. The destructor calls it.
  virtual void stop_threads(StopReason reason) = 0;
};

/// Creates the store unless it exists. Throws a std::exception with a message for the user.
std::unique_ptr<CatalogSupervisor> create_catalog_supervisor(const SupervisorOptions& options);

}  // namespace alate
