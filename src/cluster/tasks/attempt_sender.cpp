#include "cluster/tasks/attempt_sender.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "cluster/transfer/transfer.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

constexpr size_t kMaxFanOut = 16;
/// Per destination and flush. Further bodies wait for the admission of their receiver.
constexpr size_t kMaxPushedSize = 1 << 20;

}  // namespace

AttemptSender::AttemptSender(Endpoint& endpoint, Transfer& transfer, bool is_on_client,
                             Callbacks callbacks)
    : endpoint_(endpoint),
      transfer_(transfer),
      is_on_client_(is_on_client),
      callbacks_(std::move(callbacks)) {
  transfer.add_ready_listener([this](NodeId node) {
    if (!unsent_ranges_.contains(node)) return;
    nodes_to_flush_.insert(node);
    endpoint_.request_flush(ServiceId::kTaskRelay);
  });
}

void AttemptSender::add_range(NodeId destination, AttemptRange range) {
  unsent_ranges_[destination].push_back(std::move(range));
  nodes_to_flush_.insert(destination);
}

void AttemptSender::add_ids(NodeId destination, RelayFrame type, const AttemptSet& ids) {
  append_attempts(unsent_ids_[{destination, type}], ids);
  endpoint_.request_flush(ServiceId::kTaskRelay);
}

void AttemptSender::send_ids(NodeId destination, RelayFrame type) {
  const auto entry = unsent_ids_.extract({destination, type});
  if (!entry) return;
  Bytes frame = encode_fields(type);
  ByteWriter writer(frame);
  for (const AttemptSet& ids : entry.mapped()) ids.write(writer);
  endpoint_.send_frame(destination, ServiceId::kTaskRelay, frame);
}

std::vector<NodeId> AttemptSender::flush_frames() {
  while (!unsent_ids_.empty()) {
    const auto [node, type] = unsent_ids_.begin()->first;
    send_ids(node, type);
  }
  std::vector<NodeId> destinations;
  for (const NodeId node : std::exchange(nodes_to_flush_, {})) {
    std::vector<AttemptRange>& ranges = unsent_ranges_[node];
    if (send_ranges(node, ranges)) destinations.push_back(node);
    if (ranges.empty()) unsent_ranges_.erase(node);
  }
  return destinations;
}

std::set<NodeId> AttemptSender::list_awaited_nodes() const {
  std::set<NodeId> nodes;
  for (const auto& [node, ranges] : unsent_ranges_) nodes.insert(node);
  return nodes;
}

bool AttemptSender::prepare_arguments(NodeId node, const AttemptRange& range, size_t& push_budget) {
  bool is_ready = true;
  const Payload no_argument;
  for (const Payload* previous = &no_argument; const RangeElement& element : range.elements) {
    if (!have_same_dependencies(element.argument, *std::exchange(previous, &element.argument)))
      is_ready &= transfer_.prepare_dependencies(node, element.argument.dependencies, &push_budget);
  }
  return is_ready;
}

// Consecutive ranges of one group and path share a frame. Those that wait for a segment stay in
// `ranges`.
bool AttemptSender::send_ranges(NodeId node, std::vector<AttemptRange>& ranges) {
  Bytes frame;
  ByteWriter writer(frame);
  RangeCodec codec(transfer_, node);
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
  size_t push_budget = kMaxPushedSize;
  for (AttemptRange& range : std::exchange(ranges, {})) {
    if (!callbacks_.remove_cancelled_attempts(range)) continue;
    const AttemptBatch& batch = *range.batch;
    const std::pair key(batch.group, batch.first_hop);
    if (std::exchange(current_key, key) != key || !is_enabled(Safeguard::kTaskBatching)) {
      send_frame();
      is_procedure_ready =
          transfer_.prepare_dependencies(node, batch.procedure.dependencies, &push_budget);
    }
    if (!is_procedure_ready || !prepare_arguments(node, range, push_budget)) {
      ranges.push_back(std::move(range));
      continue;
    }
    if (frame.empty()) {
      is_interactive = batch.account->get_service()->is_interactive();
      writer.write_fixed(RelayFrame::kRun);
      // What a client computes on its own machine is no service of the cluster.
      write_service(writer, is_on_client_ ? Duration() : batch.account->get_service()->get_time());
      write_attempt_batch(writer, transfer_, node, batch);
    }
    codec.write_range(writer, range);
    callbacks_.on_send(range);
    if (codec.is_frame_full()) send_frame();
  }
  send_frame();
  return has_sent;
}

void AttemptSender::handle_epoch_end(NodeId peer) {
  unsent_ranges_.erase(peer);
  std::erase_if(unsent_ids_, [&](const auto& entry) { return entry.first.first == peer; });
}

std::map<NodeId, NodeId> plan_relay_tree(const std::set<NodeId>& executors,
                                         const std::function<Duration(NodeId)>& get_delay) {
  const bool is_flat = executors.size() <= kMaxFanOut || !is_enabled(Safeguard::kRelayTree);
  const size_t subtree_size = is_flat ? 1 : std::lround(std::sqrt(executors.size()));
  std::map<NodeId, NodeId> relays;
  NodeId relay = kNoNode;
  for (const NodeId executor : executors) {
    if (relays.size() % subtree_size == 0) {
      const auto first = executors.find(executor);
      const auto last =
          std::ranges::next(first, static_cast<ptrdiff_t>(subtree_size), executors.end());
      relay = *std::ranges::min_element(first, last, {}, get_delay);
    }
    relays.emplace(executor, relay);
  }
  return relays;
}

}  // namespace alate
