#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "cluster/channel/endpoint.h"
#include "cluster/channel/packet_path.h"
#include "cluster/membership/membership.h"
#include "cluster/request_service.h"

namespace alate {

inline constexpr char kSimulatedClientMachine[] = "desktop";

/// Each simulated machine has one store.
inline uint64_t get_simulated_store_id(const std::string& machine) {
  return std::hash<std::string>()(machine);
}

class SimulatedNetwork;

/// One incarnation of a node: the production endpoint and membership on a simulated network.
/// A test constructs the services under test on top of these members.
class SimulatedNode final : private PacketSink {
 public:
  SimulatedNode(SimulatedNetwork& network, const EndpointOptions& options, Member member);

  NodeId get_id() const { return endpoint.get_node_id(); }
  bool is_running() const { return !is_crashed && !is_paused; }
  bool has_run_since(Instant time) const { return is_running() && resume_time_ <= time; }
  bool has_resumed_since(Instant time) const { return resume_time_ > time; }

  Endpoint endpoint;
  Membership membership;
  RequestService requests;
  bool is_crashed = false;
  Instant crash_time;
  bool is_paused = false;
  bool is_stalled = false;
  size_t urgent_packet_count = 0;  ///< Of those that it has sent.
  /// This node's clock advances by 1 + clock_drift seconds per second. Set it before time passes.
  double clock_drift = 0;

 private:
  friend class SimulatedNetwork;
  void send_packet(NodeId destination, Lane lane, ByteView header, ByteView body) override;

  SimulatedNetwork& network_;
  Instant start_time_;
  Instant resume_time_;
  Instant wake_time_ = Instant::max();
  std::vector<std::function<void()>> deferred_actions_;  // Arrived during a pause.
};

struct NetworkConditions {
  Duration min_delay = std::chrono::microseconds(100);
  Duration max_delay = std::chrono::microseconds(500);
  double loss_probability = 0;
  double duplicate_probability = 0;
  /// Such a packet is delayed by up to `max_reorder_delay` more, and later ones overtake it.
  double reorder_probability = 0;
  Duration max_reorder_delay = std::chrono::milliseconds(20);
  /// In addition to `loss_probability`. A firewall that passes only TCP has 1.
  double datagram_loss_probability = 0;
};

/// A single-threaded discrete-event simulation of a cluster. A seed replays exactly.
///
/// A test may call a node's services directly between the run_* calls, which flush every node.
class SimulatedNetwork {
 public:
  /// `timing` is that of every node, and must outlive the network.
  explicit SimulatedNetwork(uint64_t seed, const Timing& timing = kDefaultTiming);

  /// Starts a node, which founds the cluster if no server is running and otherwise joins it.
  /// The reference stays valid for the life of the network.
  SimulatedNode& add_node(Member member);
  /// Adds servers n0, n1, ... on `machine_count` machines (0: one each), without running.
  std::vector<SimulatedNode*> add_servers(size_t server_count, size_t machine_count = 0);
  /// On a machine of its own.
  SimulatedNode& add_ephemeral_server();
  SimulatedNode& add_client();
  const std::vector<std::unique_ptr<SimulatedNode>>& get_nodes() const { return nodes_; }

  /// Stops `node` silently and for good. A restart is add_node() with the same name.
  void crash_node(SimulatedNode& node) {
    if (!std::exchange(node.is_crashed, true)) node.crash_time = now_;
  }
  /// Stops `node` after it has announced its exit.
  void stop_node(SimulatedNode& node);
  /// Packets for a paused node are queued.
  void pause_node(SimulatedNode& node) { node.is_paused = true; }
  /// As pause_node(), but heartbeats are answered with stall notices.
  void stall_node(SimulatedNode& node) { node.is_paused = node.is_stalled = true; }
  void resume_node(SimulatedNode& node);
  /// Drops the packets from `source` to `destination`.
  void block_link(NodeId source, NodeId destination) {
    blocked_links_.try_emplace({source, destination}, now_);
  }
  void unblock_link(NodeId source, NodeId destination) {
    blocked_links_.erase({source, destination});
  }
  /// For how long every packet from `source` to `destination` has been dropped.
  Duration get_blocked_duration(NodeId source, NodeId destination) const {
    const auto link = blocked_links_.find({source, destination});
    return link == blocked_links_.end() ? Duration() : now_ - link->second;
  }
  /// Delivers the packets from `source` to `destination` only after `duration`, in order.
  void stall_link(NodeId source, NodeId destination, Duration duration);
  /// As stall_link(), but datagrams pass, as during TCP's backoff.
  void stall_connection(NodeId source, NodeId destination, Duration duration);
  /// As stall_link(), but only for the ordered packets of `lane`, as behind a long queue.
  void stall_lane(NodeId source, NodeId destination, Lane lane, Duration duration);
  /// Delays the next packet that any node sends. Later ones overtake it.
  void delay_next_packet(Duration delay) { next_packet_delay_ = delay; }
  void partition_pair(NodeId first, NodeId second);
  /// Cuts `node` off from every existing node.
  void isolate_node(NodeId node);
  void heal_partitions() { blocked_links_.clear(); }
  /// Whether the link is blocked in neither direction.
  bool are_connected(NodeId first, NodeId second) const {
    return !blocked_links_.contains({first, second}) && !blocked_links_.contains({second, first});
  }

  void run_for(Duration duration);
  /// Runs until `condition` holds, checking it every simulated millisecond. False after `timeout`.
  bool run_until(const std::function<bool()>& condition,
                 Duration timeout = std::chrono::seconds(30));
  /// Runs until every running node lists exactly the running servers.
  bool run_until_converged(Duration timeout = std::chrono::seconds(30));

  void schedule_event(Duration delay, std::function<void()> event);
  /// Runs `action` as `node`: not at all after a crash, and only after the end of a pause.
  void run_on_node(SimulatedNode& node, const std::function<void()>& action);

  Instant get_now() const { return now_; }
  int64_t get_elapsed_ms() const { return (now_ - kStartTime) / std::chrono::milliseconds(1); }
  /// Uniform in [0, bound).
  uint64_t draw_integer(uint64_t bound);
  bool draw_boolean(double probability);
  Duration draw_duration(Duration minimum, Duration maximum);
  template <typename Range>
  auto& draw_element(Range& elements) {
    return elements[draw_integer(elements.size())];
  }
  template <typename Enumeration>
  Enumeration draw_enumerator() {
    return static_cast<Enumeration>(draw_integer(static_cast<uint64_t>(Enumeration::kCount)));
  }
  /// A hash of the time and content of every packet sent so far.
  uint64_t get_trace_hash() const { return trace_hash_; }

  NetworkConditions conditions;

 private:
  friend class SimulatedNode;
  /// Packets with one key keep their order: source, destination, lane and path.
  using QueueKey = std::tuple<NodeId, NodeId, Lane, PacketPath>;
  struct Event {
    Instant time;
    uint64_t order;
    std::function<void()> action;
    bool operator>(const Event& other) const {
      return std::tie(time, order) > std::tie(other.time, other.order);
    }
  };

  void transmit_packet(NodeId source, NodeId destination, Lane lane, const Bytes& packet);
  void stall_queue(const QueueKey& queue, Duration duration);
  void request_join(SimulatedNode& node);
  void flush_all_nodes();
  void run_events_until(Instant end_time);
  Instant get_local_time(const SimulatedNode& node) const;

  static constexpr Instant kStartTime{std::chrono::hours(100)};

  uint64_t random_state_;
  const Timing& timing_;
  Instant now_ = kStartTime;
  std::vector<std::unique_ptr<SimulatedNode>> nodes_;
  boost::unordered_flat_map<NodeId, SimulatedNode*> nodes_by_id_;
  boost::unordered_flat_map<QueueKey, Instant> last_arrival_times_;
  std::map<std::pair<NodeId, NodeId>, Instant> blocked_links_;  // With the start of the block.
  std::vector<Event> events_;                                   // A min-heap.
  Duration next_packet_delay_{};
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
  size_t server_count_ = 0;
};

}  // namespace alate
