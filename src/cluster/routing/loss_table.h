#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "cluster/routing/send_gate.h"

namespace alate {

/// A message from one process to another may have been lost, and the sender has not been told.
struct LossMark {
  NodeId node = kNoNode;   ///< The node that was down, or kNoNode if the message was refused.
  bool is_silent = false;  ///< Every lost message was a `try-send`, or its loss is deferred.
  /// An answer to the target has been replaced by node-down, so later answers may pass.
  bool has_told_target = false;
  NodeId sender_client = kNoNode;    ///< See RoutedSignal::sender_client.
  bool is_backlog_complete = false;  ///< Every message that may be lost has joined a backlog.
  bool is_redelivered = false;       ///< That backlog has been sent again, so no gap is left.
};

/// Epoch `epoch` between `source` and `peer` has ended at `source`, but `peer` may not know it and
/// may still apply its frames.
struct EpochFence {
  NodeId source = kNoNode;
  NodeId peer = kNoNode;
  uint64_t epoch = 0;
};

/// Adds `fence` to `fences`, which keeps the highest epoch for each pair of nodes.
void merge_fence(std::vector<EpochFence>& fences, const EpochFence& fence);

/// The losses of one sender. They migrate with it.
struct SenderLosses {
  std::map<GlobalId, LossMark> marks;  ///< By target.
  std::vector<EpochFence> fences;

  void write(ByteWriter& writer) const;
  static SenderLosses read(ByteReader& reader);
};

/// The losses of this node's processes.
class LossTable {
 public:
  explicit LossTable(SendGate& gate) : gate_(gate) {}

  /// The result is valid until the table changes.
  LossMark* find_mark(GlobalId sender, GlobalId target) {
    return has_marks_for(target) ? find_mark_of_sender(sender, target) : nullptr;
  }
  bool has_marks_for(GlobalId target) const {
    return !mark_counts_.empty() && mark_counts_.contains(target);
  }

  /// Returns whether the sender must be told: the mark is not silent, and no earlier one told it.
  bool add_mark(GlobalId sender, GlobalId target, const LossMark& mark);
  void remove_mark(GlobalId sender, GlobalId target);
  void add_fence(GlobalId sender, const EpochFence& fence);

  SenderLosses get_losses(GlobalId sender) const;
  /// Removes and returns everything about `sender`.
  SenderLosses take_losses(GlobalId sender);

 private:
  LossMark* find_mark_of_sender(GlobalId sender, GlobalId target);
  void decrement_mark_count(GlobalId target);

  SendGate& gate_;
  boost::unordered_flat_map<GlobalId, SenderLosses> senders_;
  boost::unordered_flat_map<GlobalId, size_t> mark_counts_;  // By target.
};

}  // namespace alate
