#pragma once

#include <optional>

#include "codec/message.h"
#include "heap/segment_use.h"

namespace alate {

class Mailbox;
class Machine;

/// A copy of everything that a computation can change in a process: its frames, its dynamic
/// registers, and the private objects that those and its examined messages reach. It is valid on
/// this node only.
class Checkpoint {
 public:
  /// Copies the attached process, which must be at a safepoint. Returns nothing, in time linear in
  /// `max_bytes`, if the copy would be larger.
  static std::optional<Checkpoint> capture_process(Machine& machine, const Mailbox& mailbox,
                                                   size_t max_bytes);

  /// Replaces the heap and the frames of that process, which must be attached and not running.
  void restore_process(Machine& machine, Mailbox& mailbox) const;

  /// For the node collector.
  const Message& get_message() const { return *message_; }

 private:
  MessagePtr message_;
  /// The fields of SegmentUse that give the receipts of large structures their identities.
  decltype(SegmentUse::held_segments) held_segments_;
  decltype(SegmentUse::receipt_ids) receipt_ids_;
  Pinned capture_;
};

}  // namespace alate
