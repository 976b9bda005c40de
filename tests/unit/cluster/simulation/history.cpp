#include "unit/cluster/simulation/history.h"

#include <algorithm>

namespace alate {

size_t History::record_send(const ProcessPair& pair) {
  auto& messages = streams_[pair].messages;
  messages.emplace_back();
  return messages.size() - 1;
}

void History::record_reported_loss(const ProcessPair& pair) {
  const MessageStream& stream = streams_[pair];
  for (size_t index = stream.next_index; index < stream.messages.size(); ++index) {
    record_failed_request(pair, index);
  }
}

void History::record_failed_request(const ProcessPair& pair, size_t index) {
  auto& messages = streams_[pair].messages;
  messages[index].told_at_count = std::min(messages[index].told_at_count, messages.size());
}

void History::record_delivery(const ProcessPair& pair, size_t index) {
  MessageStream& stream = streams_[pair];
  check(!stream.messages.at(index).is_delivered, "P1: a message was delivered twice");
  check(index >= stream.next_index, "P1: messages were reordered");
  for (size_t skipped = stream.next_index; skipped < index; ++skipped) {
    check(stream.messages[skipped].told_at_count <= index,
          "P1: the receiver saw a gap that the sender was not told of");
  }
  stream.messages[index].is_delivered = true;
  stream.next_index = index + 1;
}

void History::record_acknowledgement(const ProcessPair& pair, size_t index) {
  check(streams_[pair].messages.at(index).is_delivered,
        "P1: an acknowledged message is not in the mailbox");
}

void History::record_step(GlobalId pid, uint64_t& step_count) {
  check(step_count++ == step_counts_[pid]++, "P4: a process continued from a stale copy");
}

}  // namespace alate
