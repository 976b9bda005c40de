// Rules for backlogs, each followed by its reason:
// - Held signals fail only after those in flight are acknowledged or lost, and a new message joins
//   a backlog only after the held ones. A backlog is in send order, although gossip can precede the
//   end of an epoch.
// - A process's plain messages to its own client join the backlog, as do a client's messages and
//   plain spawns while is_awaiting_network(), and their loss is reported only if that is given up.
//   A client may sleep.
// - A client that returns is told which of its processes missed a message that was given up. Their
//   `recv` would never end.
// - Another server keeps that notice for each target of a backlog for a sleeping client, and sends
//   it if the node with the backlog is down. A crash loses no backlog silently.
// - A drain gives up the backlogs for unreachable clients, and hands those notices to another
//   server. The notices outlive the node.
//
// After a bounce or a malformed frame, it is unknown which frames the peer applied, and the backlog
// is given up. Once a backlog has been sent again, the loss mark no longer turns answers into
// `node-down`.

#include "cluster/routing/undelivered_messages.h"

#include <algorithm>

#include "cluster/routing/routing_frames.h"

namespace alate {
namespace {

constexpr size_t kMaxByteCountPerNode = 4 << 20;
constexpr std::chrono::seconds kSweepInterval{10};

/// Removes the `messages` that were applied. Returns false if that is unknown for one of them.
bool remove_applied_messages(std::vector<LostSignal>& messages,
                             const std::vector<EpochReceipt>& receipts) {
  bool is_known = true;
  std::erase_if(messages, [&](const LostSignal& message) {
    if (!message.position || !is_enabled(Safeguard::kEpochReceipt)) return false;
    const auto receipt = std::ranges::find(receipts, message.position->epoch, &EpochReceipt::epoch);
    if (receipt == receipts.end()) return false;
    is_known &= message.position->offset >= receipt->rejected_offset;
    return message.position->offset < receipt->applied_offset;
  });
  return is_known;
}

}  // namespace

bool is_client_node(const Membership& membership, NodeId node) {
  const Member* member = membership.find_member(node);
  return member == nullptr || member->is_client;
}

UndeliveredMessages::UndeliveredMessages(Endpoint& endpoint, const Membership& membership,
                                         RequestService& requests, Callback on_removed)
    : endpoint_(endpoint),
      membership_(membership),
      requests_(requests),
      on_removed_(std::move(on_removed)) {
  requests.register_method<EpochReceiptsRequest>([this](const auto& request, auto respond) {
    respond(list_receipts(respond.get_requester(), request.first_epoch));
  });
}

const UndeliveredMessages::Backlog* UndeliveredMessages::find_backlog(
    NodeId node, const ProcessPair& pair) const {
  const auto destination = destinations_.find(node);
  if (destination == destinations_.end()) return nullptr;
  const auto entry = destination->second.backlogs.find(pair);
  return entry == destination->second.backlogs.end() ? nullptr : &entry->second;
}

bool UndeliveredMessages::is_loss_deferred(NodeId node, const ProcessPair& pair) const {
  const Backlog* backlog = find_backlog(node, pair);
  return backlog != nullptr && backlog->is_loss_deferred;
}

bool UndeliveredMessages::has_backlogs(NodeId node) const {
  const auto entry = destinations_.find(node);
  return entry != destinations_.end() && !entry->second.backlogs.empty();
}

std::vector<UndeliveredMessages::ProcessPair> UndeliveredMessages::end_deferrals(NodeId node) {
  std::vector<ProcessPair> pairs;
  if (!has_backlogs(node)) return pairs;
  for (auto& [pair, backlog] : destinations_.at(node).backlogs) {
    if (std::exchange(backlog.is_loss_deferred, false)) pairs.push_back(pair);
  }
  return pairs;
}

bool UndeliveredMessages::is_full(NodeId node) const {
  const auto entry = destinations_.find(node);
  return entry != destinations_.end() && entry->second.added_byte_count > kMaxByteCountPerNode;
}

void UndeliveredMessages::add_message(NodeId node, LostSignal message, bool defers_loss) {
  const auto [entry, is_new] = destinations_.try_emplace(node);
  if (is_new) schedule_sweep(node);
  Destination& destination = entry->second;
  destination.added_byte_count += sizeof(message) + message.payload.bytes.size();
  if (message.position)
    destination.first_epoch = std::min(destination.first_epoch, message.position->epoch);
  Backlog& backlog = destination.backlogs[{message.signal.sender, message.signal.target}];
  if (backlog.messages.empty()) backlog.expiry = endpoint_.get_now() + kRedeliveryTimeout;
  backlog.is_loss_deferred |= defers_loss;
  backlog.messages.push_back(std::move(message));
}

void UndeliveredMessages::abandon_backlog(NodeId node, const ProcessPair& pair) {
  if (!has_backlog(node, pair)) return;
  const auto entry = destinations_.at(node).backlogs.extract(pair);
  on_removed_(node, entry.key(), entry.mapped(), false);
}

void UndeliveredMessages::abandon_backlogs_for(NodeId node, GlobalId target) {
  if (!destinations_.contains(node)) return;
  abandon_backlogs_if(
      node, [&](const ProcessPair& pair, const Backlog&) { return pair.second == target; });
}

void UndeliveredMessages::abandon_client_backlogs() {
  for (const auto& [node, destination] : destinations_) {
    if (is_client_node(membership_, node) && membership_.is_down(node))
      abandon_backlogs_if(node, [](const ProcessPair&, const Backlog&) { return true; });
  }
}

std::set<GlobalId> UndeliveredMessages::list_targets() const {
  std::set<GlobalId> targets;
  for (const auto& [node, destination] : destinations_) {
    for (const auto& [pair, backlog] : destination.backlogs) targets.insert(pair.second);
  }
  return targets;
}

size_t UndeliveredMessages::count_reachable_backlogs() const {
  size_t backlog_count = 0;
  for (const auto& [node, destination] : destinations_) {
    if (destination.is_request_in_flight) backlog_count += destination.backlogs.size();
  }
  return backlog_count;
}

void UndeliveredMessages::abandon_backlogs_if(
    NodeId node, const std::function<bool(const ProcessPair&, const Backlog&)>& matches) {
  const auto& backlogs = destinations_.at(node).backlogs;
  for (auto entry = backlogs.begin(); entry != backlogs.end();) {
    const auto& [pair, backlog] = *entry++;
    if (matches(pair, backlog)) abandon_backlog(node, pair);
  }
}

void UndeliveredMessages::record_receipt(NodeId peer) {
  const EpochReceipt receipt = endpoint_.get_epoch_receipt();
  if (receipt.applied_offset > 0 || receipt.rejected_offset > 0) receipts_[peer].push_back(receipt);
}

bool UndeliveredMessages::was_applied_here(NodeId peer, LostSignal::Position position) const {
  const auto receipts = receipts_.find(peer);
  std::vector<LostSignal> messages = {{{}, position}};
  return receipts != receipts_.end() && remove_applied_messages(messages, receipts->second) &&
         messages.empty();
}

void UndeliveredMessages::handle_peer_exit(NodeId peer) {
  // Another server may still deliver the notices that `peer` has handed over.
  if (receipts_.contains(peer))
    endpoint_.start_timer(kRedeliveryTimeout, [this, peer] { receipts_.erase(peer); });
  remove_destination(peer, std::nullopt);
}

std::vector<EpochReceipt> UndeliveredMessages::list_receipts(NodeId sender, uint64_t first_epoch) {
  const std::vector<EpochReceipt>& receipts = receipts_[sender];
  return {std::ranges::lower_bound(receipts, first_epoch, {}, &EpochReceipt::epoch),
          receipts.end()};
}

// The end of an epoch fails the request before it adds a message, so a reply covers every position.
void UndeliveredMessages::start_delivery(NodeId node) {
  const auto entry = destinations_.find(node);
  if (entry == destinations_.end() || entry->second.backlogs.empty() || membership_.is_down(node) ||
      std::exchange(entry->second.is_request_in_flight, true))
    return;
  const auto handle_reply = [this, node](const std::optional<std::vector<EpochReceipt>>& receipts) {
    destinations_.at(node).is_request_in_flight = false;
    if (receipts) remove_destination(node, receipts);
  };
  requests_.send_request(node, EpochReceiptsRequest{entry->second.first_epoch}, handle_reply);
}

void UndeliveredMessages::remove_destination(
    NodeId node, const std::optional<std::vector<EpochReceipt>>& receipts) {
  const auto entry = destinations_.extract(node);
  if (entry.empty()) return;
  endpoint_.cancel_timer(entry.mapped().sweep_timer);
  for (auto& [pair, backlog] : entry.mapped().backlogs) {
    const bool is_deliverable = receipts && remove_applied_messages(backlog.messages, *receipts);
    on_removed_(node, pair, backlog, is_deliverable);
  }
}

void UndeliveredMessages::schedule_sweep(NodeId node) {
  Destination& destination = destinations_.at(node);
  destination.sweep_timer = endpoint_.start_timer(kSweepInterval, [this, node, &destination] {
    abandon_backlogs_if(node, [this](const ProcessPair&, const Backlog& backlog) {
      return backlog.expiry <= endpoint_.get_now();
    });
    if (!destination.backlogs.empty() || destination.is_request_in_flight)
      return schedule_sweep(node);
    destinations_.erase(node);
  });
}

}  // namespace alate
