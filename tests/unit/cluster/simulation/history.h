#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"

namespace alate {

/// What the model processes of one run have sent, received and been told, and the first violation
/// of a promise. No protocol code can see it.
class History {
 public:
  struct MessageStream {
    struct Message {
      bool is_delivered = false;
      /// How many messages had been sent when the sender learned that this one may be lost.
      size_t told_at_count = SIZE_MAX;
    };
    std::vector<Message> messages;
    size_t next_index = 0;  ///< One past the last delivered message.
  };
  using ProcessPair = std::pair<GlobalId, GlobalId>;

  void check(bool condition, const char* violation) {
    if (!condition && violation_.empty()) violation_ = violation;
  }
  /// Empty if every promise has held.
  const std::string& get_violation() const { return violation_; }

  /// Returns the index of the new message in its stream.
  size_t record_send(const ProcessPair& pair);
  /// The last record_send() for `pair` sent nothing.
  void cancel_send(const ProcessPair& pair) { streams_[pair].messages.pop_back(); }
  /// The sender has been told that any message so far may be lost.
  void record_reported_loss(const ProcessPair& pair);
  /// The sender has been told that one request may be lost.
  void record_failed_request(const ProcessPair& pair, size_t index);
  /// Checks order, duplicates and untold gaps.
  void record_delivery(const ProcessPair& pair, size_t index);
  /// Checks that the message is in the mailbox.
  void record_acknowledgement(const ProcessPair& pair, size_t index);

  /// Each change to a process increments the `step_count` in its state, so a second copy, or a
  /// snapshot that misses a change, continues from a stale count.
  void record_step(GlobalId pid, uint64_t& step_count);

  const std::map<ProcessPair, MessageStream>& get_streams() const { return streams_; }

 private:
  std::map<ProcessPair, MessageStream> streams_;
  std::map<GlobalId, uint64_t> step_counts_;
  std::string violation_;
};

}  // namespace alate
