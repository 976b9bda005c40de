#include "unit/cluster/simulated_network.h"

#include <algorithm>
#include <string>

#include "base/mix_bits.h"

namespace alate {

using namespace std::chrono_literals;

SimulatedNode::SimulatedNode(SimulatedNetwork& network, const EndpointOptions& options,
                             Member member)
    : endpoint(options, *this),
      membership(endpoint, std::move(member)),
      requests(endpoint),
      network_(network),
      start_time_(options.start_time) {}

void SimulatedNode::send_packet(NodeId destination, Lane lane, ByteView header, ByteView body) {
  urgent_packet_count += size_t{is_urgent_packet(header)};
  network_.transmit_packet(get_id(), destination, lane, Bytes(header).append(body));
}

SimulatedNetwork::SimulatedNetwork(uint64_t seed, const Timing& timing)
    : random_state_(mix_bits(seed)), timing_(timing) {}

uint64_t SimulatedNetwork::draw_integer(uint64_t bound) {
  return mix_bits(random_state_ += kGoldenRatio) % bound;
}

bool SimulatedNetwork::draw_boolean(double probability) {
  constexpr uint64_t kResolution = 1'000'000;
  return probability > 0 && draw_integer(kResolution) < probability * kResolution;
}

Duration SimulatedNetwork::draw_duration(Duration minimum, Duration maximum) {
  return minimum + Duration(draw_integer((maximum - minimum).count() + 1));
}

SimulatedNode& SimulatedNetwork::add_node(Member member) {
  const EndpointOptions options{.node_id = 1 + draw_integer(UINT64_MAX),
                                .random_seed = draw_integer(UINT64_MAX),
                                .start_time = now_,
                                .timing = &timing_,
                                .prefers_datagrams = !member.is_client};
  if (member.name.empty()) member.name = format_client_name(options.node_id);
  if (member.address.empty() && !member.is_client) member.address = member.name + ":1";
  if (member.is_permanent_server()) member.store_id = get_simulated_store_id(member.machine);
  SimulatedNode& node =
      *nodes_.emplace_back(std::make_unique<SimulatedNode>(*this, options, std::move(member)));
  nodes_by_id_[node.get_id()] = &node;
  // The join is deferred so that the test's services see every membership change.
  node.endpoint.start_timer({}, [this, &node] { request_join(node); });
  run_on_node(node, [] {});
  return node;
}

void SimulatedNetwork::request_join(SimulatedNode& node) {
  if (node.membership.get_join_state() != JoinState::kJoining) return;
  std::vector<NodeId> seeds;
  for (const auto& other : nodes_) {
    if (!other->is_crashed && other->membership.get_self().is_permanent_server() &&
        other->membership.get_join_state() == JoinState::kJoined) {
      seeds.push_back(other->get_id());
    }
  }
  if (!seeds.empty()) {
    node.membership.join_cluster(seeds[draw_integer(seeds.size())]);
  } else if (!node.membership.get_self().is_ephemeral) {
    return node.membership.found_cluster();
  }
  node.endpoint.start_timer(1s, [this, &node] { request_join(node); });
}

std::vector<SimulatedNode*> SimulatedNetwork::add_servers(size_t server_count,
                                                          size_t machine_count) {
  std::vector<SimulatedNode*> servers;
  while (servers.size() < server_count) {
    const size_t index = server_count_++;
    const size_t machine_index = machine_count == 0 ? index : index % machine_count;
    servers.push_back(&add_node(
        {.name = 'n' + std::to_string(index), .machine = 'm' + std::to_string(machine_index)}));
  }
  return servers;
}

SimulatedNode& SimulatedNetwork::add_ephemeral_server() {
  const std::string name = 'e' + std::to_string(nodes_.size());
  return add_node({.name = name, .machine = name, .is_ephemeral = true});
}

SimulatedNode& SimulatedNetwork::add_client() {
  return add_node({.machine = kSimulatedClientMachine, .user = "analyst", .is_client = true});
}

void SimulatedNetwork::stop_node(SimulatedNode& node) {
  run_on_node(node, [] {});
  node.endpoint.announce_exit();
  crash_node(node);
}

void SimulatedNetwork::resume_node(SimulatedNode& node) {
  node.is_paused = node.is_stalled = false;
  if (!node.is_crashed) node.resume_time_ = now_;
  for (const auto& action : std::exchange(node.deferred_actions_, {})) run_on_node(node, action);
}

void SimulatedNetwork::stall_link(NodeId source, NodeId destination, Duration duration) {
  stall_connection(source, destination, duration);
  stall_queue({source, destination, Lane::kNormal, PacketPath::kDatagram}, duration);
}

void SimulatedNetwork::stall_connection(NodeId source, NodeId destination, Duration duration) {
  for (const Lane lane : {Lane::kNormal, Lane::kBulk}) {
    stall_lane(source, destination, lane, duration);
  }
  stall_queue({source, destination, Lane::kNormal, PacketPath::kPriority}, duration);
}

void SimulatedNetwork::stall_lane(NodeId source, NodeId destination, Lane lane, Duration duration) {
  stall_queue({source, destination, lane, PacketPath::kOrdered}, duration);
}

void SimulatedNetwork::stall_queue(const QueueKey& queue, Duration duration) {
  Instant& arrival_time = last_arrival_times_[queue];
  arrival_time = std::max(arrival_time, now_ + duration);
}

void SimulatedNetwork::partition_pair(NodeId first, NodeId second) {
  block_link(first, second);
  block_link(second, first);
}

void SimulatedNetwork::isolate_node(NodeId node) {
  for (const auto& other : nodes_) partition_pair(node, other->get_id());
}

void SimulatedNetwork::transmit_packet(NodeId source, NodeId destination, Lane lane,
                                       const Bytes& packet) {
  trace_hash_ =
      mix_bits(trace_hash_ + now_.time_since_epoch().count()) ^ std::hash<Bytes>()(packet);
  const auto receiver = nodes_by_id_.find(destination);
  if (receiver == nodes_by_id_.end() || receiver->second->is_crashed ||
      blocked_links_.contains({source, destination}) || draw_boolean(conditions.loss_probability)) {
    return;
  }
  const PacketPath path = get_packet_path(packet);
  if (path == PacketPath::kDatagram && draw_boolean(conditions.datagram_loss_probability)) return;
  Instant& arrival_time = last_arrival_times_[{source, destination, lane, path}];
  arrival_time =
      std::max(arrival_time, now_ + draw_duration(conditions.min_delay, conditions.max_delay));
  for (int count = draw_boolean(conditions.duplicate_probability) ? 2 : 1; count > 0; --count) {
    Duration delay = arrival_time - now_ + std::exchange(next_packet_delay_, {});
    if (draw_boolean(conditions.reorder_probability)) {
      delay += draw_duration({}, conditions.max_reorder_delay);
    }
    SimulatedNode* node = receiver->second;
    std::function<void()> receive = [=] { node->endpoint.handle_packet(source, packet); };
    schedule_event(delay, [this, node, source, notice = make_stall_notice(packet),
                           receive = std::move(receive)] {
      if (node->is_stalled && notice)
        transmit_packet(node->get_id(), source, Lane::kNormal, *notice);
      run_on_node(*node, receive);
    });
  }
}

void SimulatedNetwork::schedule_event(Duration delay, std::function<void()> event) {
  events_.push_back({now_ + delay, ++event_count_, std::move(event)});
  std::ranges::push_heap(events_, std::greater<>());
}

Instant SimulatedNetwork::get_local_time(const SimulatedNode& node) const {
  return now_ + std::chrono::duration_cast<Duration>((now_ - node.start_time_) * node.clock_drift);
}

void SimulatedNetwork::run_on_node(SimulatedNode& node, const std::function<void()>& action) {
  if (node.is_crashed) return;
  if (node.is_paused) return node.deferred_actions_.push_back(action);
  node.endpoint.advance_time(get_local_time(node));
  action();
  node.endpoint.flush();

  const Duration local_delay = node.endpoint.get_deadline() - node.endpoint.get_now();
  const Duration delay = std::chrono::ceil<Duration>(local_delay / (1 + node.clock_drift));
  const Instant wake_time =
      std::chrono::ceil<std::chrono::microseconds>(now_ + std::max(delay, 1ns));
  if (wake_time >= node.wake_time_) return;
  node.wake_time_ = wake_time;
  schedule_event(wake_time - now_, [this, &node, wake_time] {
    if (node.wake_time_ != wake_time) return;
    node.wake_time_ = Instant::max();
    run_on_node(node, [&node] { node.endpoint.handle_timeout(); });
  });
}

void SimulatedNetwork::flush_all_nodes() {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (nodes_[index]->is_running()) run_on_node(*nodes_[index], [] {});
  }
}

void SimulatedNetwork::run_events_until(Instant end_time) {
  while (!events_.empty() && events_.front().time <= end_time) {
    std::ranges::pop_heap(events_, std::greater<>());
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.time;
    event.action();
  }
  now_ = end_time;
}

void SimulatedNetwork::run_for(Duration duration) {
  flush_all_nodes();
  run_events_until(now_ + duration);
  flush_all_nodes();
}

bool SimulatedNetwork::run_until(const std::function<bool()>& condition, Duration timeout) {
  flush_all_nodes();
  const Instant deadline = now_ + timeout;
  bool is_satisfied = condition();
  for (; !is_satisfied && now_ < deadline; is_satisfied = condition()) run_events_until(now_ + 1ms);
  flush_all_nodes();
  return is_satisfied;
}

bool SimulatedNetwork::run_until_converged(Duration timeout) {
  const auto is_running_server = [](const auto& node) {
    return node->is_running() && !node->membership.get_self().is_client;
  };
  const size_t server_count = std::ranges::count_if(nodes_, is_running_server);
  const auto is_current = [&](const Member* member) {
    return member->state == MemberState::kAlive && nodes_by_id_.at(member->id)->is_running();
  };
  const auto has_converged = [&](const auto& node) {
    const std::vector<const Member*>& servers = node->membership.get_servers();
    return !node->is_running() ||
           (node->membership.get_join_state() == JoinState::kJoined &&
            servers.size() == server_count && std::ranges::all_of(servers, is_current));
  };
  return run_until([&] { return std::ranges::all_of(nodes_, has_converged); }, timeout);
}

}  // namespace alate
