#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/bytes.h"
#include "base/content_hash.h"
#include "base/ids.h"

namespace alate {

/// Within one generation, a binding only moves to a later state.
enum class BindingState : uint8_t { kUnbound, kReserved, kStored, kDropped, kConflicting };

/// The write-once part of a directory record.
struct NameBinding {
  BindingState state = BindingState::kUnbound;
  ContentHash hash{};
  std::string user;
  uint64_t generation = 0;  ///< Incremented when the same value is stored again after a drop.

  /// Takes the later state of the two, or kConflicting if two different values were stored. A
  /// reservation conflicts with nothing, because it may be left from a put that failed.
  void merge(const NameBinding& other);
  void write(ByteWriter& writer) const;
  static NameBinding read(ByteReader& reader);
};

struct DirectoryRecord {
  NameBinding binding;
  /// What each node has announced under the key. That node is the authority.
  std::map<NodeId, Bytes> entries;
  /// In the result of a lookup: over half of the asked nodes have answered as registrars. Not
  /// encoded.
  bool has_quorum = false;

  void write(ByteWriter& writer) const;
  static DirectoryRecord read(ByteReader& reader);
};

}  // namespace alate
