#pragma once

#include "cluster/service_frames.h"

namespace alate {

struct ReferenceRecord {
  enum class Kind : uint8_t { kGrant, kRelease, kRegister };
  friend constexpr Kind get_last_enumerator(Kind /*type*/) { return Kind::kRegister; }

  Kind kind = Kind::kGrant;
  NodeId object_node = kNoNode;
  Varint object_serial;
  Varint grant_number;
};

/// Without records, it is a probe.
struct ReferenceRecordsFrame {
  TrailingList<ReferenceRecord> records;
};
using ReferenceFrames = ServiceFrames<ServiceId::kReferences, ReferenceRecordsFrame>;

}  // namespace alate
