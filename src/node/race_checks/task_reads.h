#pragma once

#include <map>
#include <optional>

#include "base/bytes.h"

// A task's result ends with a trailer that lists the shared cells that the task read, so that they
// count as reads of the process that receives the result; see node/race_checks/cell_access_log.h.

namespace alate {

/// Maps the hash of each cell to the version that it has unless another process wrote it after the
/// read. A negative version says that one did.
using TaskReads = std::map<uint64_t, int64_t>;

/// Selects the cell with one hash, or all cells.
using CellFilter = std::optional<uint64_t>;

/// The hash of a cell is odd. Without this bit, the key says that the task wrote the cell.
inline constexpr uint64_t kReadKeyBit = 1;

/// If `is_indexed`, the empty `result` first gets an index for the `filter` of parse_read_trailer.
void append_read_trailer(Bytes& result, const TaskReads& reads, bool is_indexed = false);
/// Merges the trailer of `result` into `reads`, and returns the bytes before it. With a `filter`,
/// those must be empty or an index.
ByteView parse_read_trailer(ByteView result, TaskReads& reads, CellFilter filter = {});

}  // namespace alate
