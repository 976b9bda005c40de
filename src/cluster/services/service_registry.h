#pragma once

#include <variant>

#include "cluster/services/service_catalog.h"

namespace alate {

/// Starts, upgrades, drops and lists services, on a client or a server. Each change is one
/// compare-and-set of the service's record, which also commits or removes the files that it names.
/// Callbacks run like timer callbacks.
class ServiceRegistry {
 public:
  using NameList = std::variant<std::vector<std::string>, Failure>;

  explicit ServiceRegistry(const ServiceContext& context) : context_(context) {}

  void start_service(const std::string& name, const std::string& user, SharedBytes initial_state,
                     SharedBytes handler, CompletionCallback on_done);
  /// Only the user who started a service may upgrade or drop it.
  void upgrade_service(const std::string& name, const std::string& user, SharedBytes handler,
                       CompletionCallback on_done);
  void drop_service(const std::string& name, const std::string& user, CompletionCallback on_done);

  /// The failure has the kind kInvalidName if there is no such service.
  void check_service(const std::string& name, const CompletionCallback& on_done);
  /// Sorted. It also completes the drops whose callers have failed.
  void list_services(const std::function<void(const NameList&)>& on_done);

 private:
  class Change;

  /// Removes the files and shard records of the service `name`, whose record at `revision` is
  /// `record` and has the state kDropping, and then records that.
  void sweep_service(const std::string& name, ServiceRecord record, Revision revision,
                     const CompletionCallback& on_done);
  void delete_entries(const std::string& prefix, const CompletionCallback& on_done);

  const ServiceContext& context_;
};

}  // namespace alate
