#pragma once

#include "base/cell_hash.h"

// The hashes of the shared cells and proxies that exist on this node. Thread-safe.

namespace alate {

bool is_cell_registered(uint64_t cell_hash);
/// Whether this node is the home of the cell, and it is no longer registered.
bool is_cell_collected(uint64_t cell_hash);
/// Keeps a cell of this node registered for ever, because other nodes use its successor under `id`.
void register_moved_cell(GlobalId id);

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
