#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace alate {

class Endpoint;
class EventLoop;
class HeartbeatResponder;
class Joiner;
class Membership;
class RequestService;
class Scheduler;
class Transport;

struct NodeOptions {
  std::string name;     ///< Empty gives a client the default name.
  std::string machine;  ///< The failure domain.
  std::string user;
  bool is_client = false;
  bool is_ephemeral = false;  ///< See Member. Such a server has no `state_directory`.
  size_t thread_count = 1;
  size_t max_memory_bytes = 0;              ///< Zero selects the scheduler's default.
  std::vector<std::string> join_addresses;  ///< Empty founds a cluster.
  std::string http_address;
  std::string machine_load_path;  ///< See SchedulerOptions.
  NodeId catalog_host = kNoNode;  ///< The client that keeps the catalog in memory, if one does.
  std::string state_directory;    ///< The --dir of a server that is not temporary.
};

/// Wires the scheduler, the transport and the protocols together. One exists per OS process.
///
/// Threading: one recursive lock, taken with NodeLock, guards the endpoint and every service.
/// Service, timer and reply callbacks run with it held, on whichever thread polls or flushes: a
/// worker between two processes, or a thread with no heap. They must not block. While it is held
/// the scheduler may be called; no lock of a lower layer may be held when it is taken. Encode
/// values before taking it.
class Node {
 public:
  /// Creates the scheduler and every component. Nothing runs until start().
  Node(NodeOptions options, std::unique_ptr<Transport> transport);
  ~Node();

  /// Starts the workers and begins to join.
  void start();
  /// Blocks until this node has joined and lists at least `min_server_count` servers. Throws
  /// std::runtime_error with the reason after `timeout`, or as soon as a retry cannot help.
  void wait_until_joined(size_t min_server_count, Duration timeout);
  /// Whether another live server turned out to have this name. The node should then stop.
  bool is_refused() const;
  /// Waits briefly until sent frames are acknowledged, stops the workers and announces the exit.
  /// Idempotent. Not for a worker thread.
  void stop();
  /// Waits briefly until live peers, except `ignored_peers`, have acknowledged the frames sent to
  /// them. Returns those that have not. Part of stop().
  std::set<NodeId> wait_for_acknowledgements(const std::set<NodeId>& ignored_peers = {});
  /// Makes the peers treat this node as gone for good. stop() calls it.
  void announce_exit();

  // These need no lock.
  const NodeOptions& get_options() const { return options_; }
  NodeId get_id() const { return id_; }
  const std::string& get_name() const { return options_.name; }
  Scheduler& get_scheduler() { return *scheduler_; }
  EventLoop& get_event_loop() { return *event_loop_; }

  // The results need a NodeLock.
  Endpoint& get_endpoint();
  Membership& get_membership() { return *membership_; }
  RequestService& get_requests() { return *requests_; }

  /// The latest incarnation called `name`, live or not, or kNoNode. Takes the lock.
  NodeId find_node(std::string_view name);
  /// Takes the lock.
  std::string get_node_name(NodeId node);

  /// Constructs `Component(*this)`, which owns a feature's services and their wiring. Components
  /// are destroyed in reverse order, after the workers stop. Called by add_node_components().
  template <typename Component>
  void add_component() {
    auto component = std::make_shared<Component>(*this);
    component_instance<Component> = component.get();
    components_.push_back(std::move(component));
  }
  /// One load, and no lock.
  template <typename Component>
  Component& get_component() {
    return *component_instance<Component>;
  }

 private:
  template <typename Component>
  static inline Component* component_instance = nullptr;

  NodeOptions options_;
  NodeId id_;
  std::unique_ptr<EventLoop> event_loop_;
  std::unique_ptr<Membership> membership_;
  std::unique_ptr<RequestService> requests_;
  std::unique_ptr<Joiner> joiner_;
  std::unique_ptr<HeartbeatResponder> heartbeat_responder_;
  std::unique_ptr<Scheduler> scheduler_;
  std::vector<std::shared_ptr<void>> components_;
  bool is_running_ = false;
};

/// The node of this OS process, which must exist or be under construction.
Node& get_node();

/// Adds every feature's component, each after those that it uses.
void add_node_components(Node& node);

/// Holds the node's lock, and brings the endpoint's time up to date. Frames sent and timers started
/// under it need no further call: a worker flushes them between processes, and any other thread
/// hands them to the event loop on release.
class NodeLock {
 public:
  NodeLock();
  NodeLock(const NodeLock&) = delete;
  NodeLock& operator=(const NodeLock&) = delete;
  ~NodeLock();
};

/// Calls `callback` under the node's lock without waiting for that: before any later NodeLock is
/// granted, and at the latest in the next flush. Callbacks run in the order of posting, on any
/// thread. They must not throw, and must pin the node objects that they capture.
void post_to_node(std::function<void()> callback);

/// Blocks until `condition`, which is polled under the NodeLock, holds. Returns false after
/// `timeout`. Not for a worker thread.
bool wait_until(const std::function<bool()>& condition, Duration timeout);

}  // namespace alate
