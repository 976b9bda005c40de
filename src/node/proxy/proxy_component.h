#pragma once

#include "cluster/proxy/version_reader.h"
#include "node/node.h"
#include "node/proxy/console_relay.h"
#include "node/proxy/home.h"
#include "node/proxy/job_log_relay.h"

namespace alate {

/// Connects this node's cells, ports, weak tables and proxies to the cluster. Guarded by the
/// NodeLock.
class ProxyComponent {
 public:
  explicit ProxyComponent(Node& node);

  ProxyService& get_service() { return service_; }
  ProxyHome& get_home() { return home_; }
  ConsoleRelay& get_console_relay() { return console_relay_; }
  JobLogRelay& get_job_log_relay() { return job_log_relay_; }

 private:
  /// Implements Speculation::VersionQuery. Thread-safe.
  void query_version(BoundObject& cell, VersionReader::Callback on_done);

  ProxyService service_;
  VersionReader version_reader_;
  ProxyHome home_;
  ConsoleRelay console_relay_;
  JobLogRelay job_log_relay_;
};

inline ProxyService& get_proxy_service() {
  return get_node().get_component<ProxyComponent>().get_service();
}

}  // namespace alate
