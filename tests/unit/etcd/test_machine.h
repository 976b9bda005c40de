#pragma once

#include <filesystem>
#include <memory>
#include <thread>

#include "cluster/catalog/remote_catalog.h"
#include "etcd/store_directory.h"
#include "etcd/supervisor.h"
#include "net/reactor_thread.h"
#include "net/router.h"
#include "net/stream_connection.h"

namespace alate {

/// A supervisor with a real etcd and a router on a loopback port, and a client of its gateway.
class TestMachine final : private LocalNodes, private RemoteCatalog::Link {
 public:
  TestMachine(Reactor& reactor, Endpoint& endpoint, SupervisorOptions options);
  ~TestMachine() override { stop_supervisor(); }

  /// Uses a new port each time.
  void start_supervisor(const std::vector<std::string>& join_addresses);
  void stop_supervisor();
  bool is_running() const { return supervisor_ != nullptr; }

  const std::string& get_address() const { return options_.address; }
  StoreDirectory get_directory() const { return StoreDirectory(options_.state_directory); }
  Catalog& get_catalog() { return catalog_; }
  const CatalogStatus& get_status() const { return status_; }
  pid_t get_etcd_pid() const;
  /// Returns the pid of etcd, once each of its threads has stopped.
  pid_t pause_etcd() const;

 private:
  void deliver_frame(const RoutedFrame&) override {}
  NodeId select_server(size_t) const override { return kNoNode; }
  void send_message(ByteView message) override { connection_->send_message(message); }

  Reactor& reactor_;
  SupervisorOptions options_;
  std::unique_ptr<CatalogSupervisor> supervisor_;
  std::unique_ptr<ReactorThread> router_thread_;
  std::unique_ptr<Router> router_;
  StreamConnectionPtr connection_;
  RemoteCatalog catalog_;
  CatalogStatus status_;
};

/// Machines named by letters, in a temporary directory. Callbacks run inside wait_until().
class TestMachines : private PacketSink {
 public:
  TestMachines();
  ~TestMachines() override;

  TestMachine& get_machine(char label);
  /// Starts each of `labels` in turn, joining those that run, and waits until it has settled.
  void start_machines(std::string_view labels);
  void stop_machines(std::string_view labels);

  /// Throws after `timeout`.
  void wait_until(const std::function<bool()>& condition,
                  Duration timeout = std::chrono::minutes(1));
  CatalogResult get_entry(char label, const std::string& key);
  CatalogResult list_entries(char label, const CatalogRange& range);
  CatalogResult commit_transaction(char label, const CatalogTransaction& transaction);

  /// The sorted labels of the members that `label` reports: voters, a slash, and learners.
  std::string describe_members(char label);
  /// Waits until `label` reports a leader.
  char find_leader(char label);

 private:
  void send_packet(NodeId, Lane, ByteView, ByteView) override {}
  CatalogResult await_result(const std::function<void(Catalog::Callback)>& start_request);

  std::filesystem::path root_;
  Reactor reactor_;
  Endpoint endpoint_;
  std::map<char, TestMachine> machines_;
};

}  // namespace alate
