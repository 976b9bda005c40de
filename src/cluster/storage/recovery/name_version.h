#pragma once

#include <cstdint>
#include <map>

#include "base/bytes.h"

namespace alate {

/// A version vector of a dataset's name: how many drops, and puts after a drop, each cluster id has
/// added to its history. A forced recovery creates an id, so one id never has two histories.
struct NameVersion {
  /// Release 0.3.0 stored a time in place of the counts. Later versions inherit it unchanged.
  uint64_t inherited_time = 0;
  std::map<uint64_t, uint64_t> change_counts;  ///< By cluster id.

  bool operator==(const NameVersion&) const = default;

  NameVersion make_successor(uint64_t cluster_id) const;
  /// Whether the history of this version includes all of `other`'s.
  bool includes_version(const NameVersion& other) const;

  /// If they are the last of a record, the fields are omitted from the end while they are empty.
  void write(ByteWriter& writer, bool is_last = true) const;
  static NameVersion read(ByteReader& reader);
};

}  // namespace alate
