#pragma once

#include <functional>
#include <memory>

#include "cluster/storage/files/cluster_quota.h"
#include "cluster/storage/files/file_store.h"
#include "cluster/storage/recovery/adoption_registry.h"

namespace alate {

class ShardRound;

/// One version of a service's handler, with its initial state.
class ServiceHandler {
 public:
  virtual ~ServiceHandler() = default;

  /// See ShardRound. `on_done` runs like a timer callback.
  virtual void apply_round(std::shared_ptr<ShardRound> round, std::function<void()> on_done) = 0;
};

/// What services need from the layers that know values and processes.
class ServiceHost {
 public:
  virtual ~ServiceHost() = default;

  virtual std::shared_ptr<ServiceHandler> create_handler(const std::string& user,
                                                         SharedBytes initial_state,
                                                         SharedBytes handler) = 0;
  /// Runs `work` without the node's lock, and then `on_done` like a timer callback.
  virtual void run_in_background(std::function<void()> work, std::function<void()> on_done) = 0;
};

/// What the classes in this directory are built on. Each must outlive them.
struct ServiceContext {
  Endpoint& endpoint;
  Membership& membership;
  RequestService& requests;
  const ServerView& servers;
  Catalog& catalog;
  FileStore& files;
  StorageQuota& quota;
  const ClusterQuota& cluster_quota;
  AdoptionRegistry& adoptions;
  const CatalogHistory& history;
  ServiceHost& host;
};

}  // namespace alate
