#pragma once

#include <vector>

#include "base/content_hash.h"
#include "value/value.h"

namespace alate {

struct EqualityDigest {
  /// The same on every node for values that are `equal?`, whatever structure they share, and
  /// otherwise different.
  ContentHash hash;
  /// What a store of an earlier release has for the same value, if that differs: it covers the
  /// bits of the NaNs in float vectors, the order of the cyclic keys of hash tables, and the
  /// unrolling of long cycles.
  std::vector<ContentHash> former_hashes;
  /// Whether a store may have yet another hash for an `equal?` value. That holds for one with such
  /// NaNs or a record of a qualified type, and for a cyclic one, whose hash is not canonical if it
  /// takes thousands of steps to tell the keys of a hash table apart.
  bool is_ambiguous = false;
  /// Whether the value reaches a qualified record type, which version 0.2.0 stored unqualified.
  bool has_qualified_type = false;
};

/// `value` must not reach a node-bound value.
EqualityDigest compute_equality_digest(Value value);

}  // namespace alate
