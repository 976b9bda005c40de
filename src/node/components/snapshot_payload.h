#pragma once

#include "base/payload.h"
#include "node/components/unpaid_objects.h"
#include "process/migration.h"

namespace alate {

/// Encodes `snapshot` of the attached process, with `owner` in place of its own. Each waiting
/// message is encoded separately, so the process and its memory stay unchanged. May throw
/// CollectionRequest, or SchemeError for a value that cannot leave this node.
Payload encode_snapshot(const ProcessSnapshot& snapshot, const OwnerId& owner,
                        ByteView registrations);

/// The parts of a result of encode_snapshot, which must outlive it. Throws DecodeError.
class SnapshotReader {
 public:
  explicit SnapshotReader(const Payload& snapshot);

  ByteView get_registrations() const { return registrations_; }
  const OwnerId& get_owner() const { return owner_; }
  bool may_cause_effects() const { return may_cause_effects_; }
  /// What decoding the process takes on this node: its private memory and its symbols.
  size_t estimate_private_bytes() const;
  UnpaidObjects find_unpaid_objects() const;
  RestoredState decode_state() const;

 private:
  const Dependencies& dependencies_;
  ByteView registrations_;
  OwnerId owner_;
  size_t source_memory_size_ = 0;
  bool may_cause_effects_ = false;
  ByteView paid_watches_;
  ByteView summary_;
  ByteView state_;
  Dependencies state_dependencies_;
  ByteView messages_;
  std::vector<BlobPtr> encoding_blobs_;  // Those that only hold `state_` or `messages_`.
};

}  // namespace alate
