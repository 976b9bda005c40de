#pragma once

#include "base/ids.h"

// The hashes of the shared cells and proxies that exist on this node. Thread-safe.

namespace alate {

/// Returns an odd number, which is the same on every node.
uint64_t hash_cell_id(GlobalId id);

bool is_cell_registered(uint64_t cell_hash);

/// Makes is_cell_registered true for the hash of `id` during its lifetime.
class CellRegistration {
 public:
  explicit CellRegistration(GlobalId id);
  CellRegistration(const CellRegistration&) = delete;
  CellRegistration& operator=(const CellRegistration&) = delete;
  ~CellRegistration();

 private:
  uint64_t cell_hash_;
};

}  // namespace alate
