#include "cluster/tasks/attempt_sender.h"

#include <cmath>
#include <utility>

#include "cluster/tasks/task_pacer.h"
#include "cluster/transfer/transfer.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

constexpr size_t kMaxFanOut = 16;

}  // namespace

AttemptSender::AttemptSender(Endpoint& endpoint, Transfer& transfer, bool is_on_client,
                             Callbacks callbacks)
    : endpoint_(endpoint),
      transfer_(transfer),
      is_on_client_(is_on_client),
      callbacks_(std::move(callbacks)) {
  transfer.add_ready_listener([this](NodeId node) {
    if (!unsent_requests_.contains(node)) return;
    nodes_to_flush_.insert(node);
    endpoint_.request_flush(ServiceId::kTaskRelay);
  });
}

void AttemptSender::add_request(NodeId destination, AttemptRequest request) {
  unsent_requests_[destination].push_back(std::move(request));
  nodes_to_flush_.insert(destination);
}

void AttemptSender::add_id(NodeId destination, RelayFrame type, const AttemptId& id,
                           size_t weight) {
  IdFrame& frame = id_frames_[{destination, type}];
  ByteWriter writer(frame.bytes);
  writer.write_fixed(id.task.node);
  write_attempt_id(writer, id);
  if ((frame.weight += weight) < kStartReportWeight) return;
  due_id_frames_.emplace(destination, type);
  endpoint_.request_flush(ServiceId::kTaskRelay);
}

void AttemptSender::add_id(NodeId destination, RelayFrame type, const AttemptId& id) {
  add_id(destination, type, id, kStartReportWeight);
}

void AttemptSender::send_ids(NodeId destination, RelayFrame type) {
  if (const auto frame = id_frames_.extract({destination, type})) {
    endpoint_.send_frame(destination, ServiceId::kTaskRelay, encode_fields(type), Lane::kNormal,
                         frame.mapped().bytes);
  }
}

std::vector<NodeId> AttemptSender::flush_frames() {
  for (const auto& [node, type] : std::exchange(due_id_frames_, {})) send_ids(node, type);
  std::vector<NodeId> destinations;
  for (const NodeId node : std::exchange(nodes_to_flush_, {})) {
    std::vector<AttemptRequest>& requests = unsent_requests_[node];
    if (send_requests(node, requests)) destinations.push_back(node);
    if (requests.empty()) unsent_requests_.erase(node);
  }
  return destinations;
}

std::set<NodeId> AttemptSender::list_awaited_nodes() const {
  std::set<NodeId> nodes;
  for (const auto& [node, requests] : unsent_requests_) nodes.insert(node);
  return nodes;
}

// Consecutive attempts of one group and path share a frame. Those that wait for a segment stay in
// `requests`.
bool AttemptSender::send_requests(NodeId node, std::vector<AttemptRequest>& requests) {
  Bytes frame;
  ByteWriter writer(frame);
  RequestCodec codec(transfer_, node);
  bool has_sent = false;
  bool is_interactive = false;
  const auto send_frame = [&] {
    if (frame.empty()) return;
    endpoint_.send_frame(node, ServiceId::kTaskRelay, frame);
    if (is_interactive) request_urgency(node);
    frame.clear();
    codec = {transfer_, node};
    has_sent = true;
  };
  std::pair<GlobalId, NodeId> current_key;
  bool is_procedure_ready = false;
  std::erase_if(requests, [&](const AttemptRequest& request) {
    if (callbacks_.is_cancelled(request.id)) return true;
    const AttemptBatch& batch = *request.batch;
    const std::pair key(batch.group, batch.first_hop);
    if (std::exchange(current_key, key) != key || !is_enabled(Safeguard::kTaskBatching)) {
      send_frame();
      is_procedure_ready = transfer_.prepare_dependencies(node, batch.procedure.dependencies);
    }
    if (!is_procedure_ready || !transfer_.prepare_dependencies(node, request.argument.dependencies))
      return false;
    if (frame.empty()) {
      is_interactive = batch.account->get_service()->is_interactive();
      writer.write_fixed(RelayFrame::kRun);
      // What a client computes on its own machine is no service of the cluster.
      write_service(writer, is_on_client_ ? Duration() : batch.account->get_service()->get_time());
      write_attempt_batch(writer, transfer_, node, batch);
    }
    codec.write_request(writer, request);
    callbacks_.on_send(request);
    if (codec.is_frame_full()) send_frame();
    return true;
  });
  send_frame();
  return has_sent;
}

void AttemptSender::handle_epoch_end(NodeId peer) {
  unsent_requests_.erase(peer);
  std::erase_if(id_frames_, [&](const auto& entry) { return entry.first.first == peer; });
}

std::map<NodeId, NodeId> plan_relay_tree(const std::set<NodeId>& executors) {
  const bool is_flat = executors.size() <= kMaxFanOut || !is_enabled(Safeguard::kRelayTree);
  const size_t subtree_size = is_flat ? 1 : std::lround(std::sqrt(executors.size()));
  std::map<NodeId, NodeId> relays;
  NodeId relay = kNoNode;
  for (const NodeId executor : executors) {
    if (relays.size() % subtree_size == 0) relay = executor;
    relays.emplace(executor, relay);
  }
  return relays;
}

}  // namespace alate
