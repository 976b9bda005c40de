#pragma once

#include <array>
#include <optional>

#include "node/race_checks/task_reads.h"
#include "objects/bound_object.h"
#include "objects/cell_registry.h"
#include "vm/call_context.h"

// Detects a store that would overwrite another process's update of a shared cell.
//
// 1. A cell's version counts its writes, and a read returns the version of its content.
// 2. A process counts its own writes of each cell, so it knows how many were by other processes.
// 3. A process's read clock (DynamicRegister::kReadClock) advances to an even value at each read
//    of a shared cell, and to an odd value when it shares cells. An expression made exactly the
//    reads between the clock values before and after it.
// 4. A store that depends on a read of its cell is applied only if the number of writes by other
//    processes is still the one that the read saw. The home checks that atomically.
// 5. The log forgets only cells that can no longer be used; see entry_archive.h. A read in a read
//    set that it cannot exclude counts as made.
// 6. Receiving the outcome of a task counts as making the task's reads, except those of its atomic
//    updates. So does receiving the result of a job, or a reply, for the last reads since the
//    sender's previous reply, or a message, for those that its expression depends on.
// 7. Any other store of a computed value depends on the process's *last read* of the cell. That is
//    no read of an atomic update, unless the program uses its result, and none before a store of a
//    literal. Until a process has used a cell, its last read is any that the values which its
//    procedure captures depend on.
// 8. A store with no other read depends on the *pinned* ones: those of the tests around the running
//    calls. A store of a literal, or a task's outcome that reports a write, releases the earlier
//    ones.
//
// The clock and the log are process state, and migrate with it.
//
// A *read set* is a list of clock intervals (start . end), each for the reads after `start` up to
// `end`, where the empty list stands for 0. A clock value as an element says that the intervals up
// to the next such element are of code that names the cell. If they have no read of it, and the
// process may have shared it since that value, it counts as read before it was shared.

namespace alate {

/// Returns the key of `cell` in TaskReads.
inline uint64_t hash_cell(const BoundObject& cell) { return hash_cell_id(cell.get_id()); }

/// Whether the running process read `cell` before it shared it.
bool was_read_before_sharing(const BoundObject& cell);

/// The running process's record of one shared cell, for one call of a built-in procedure.
class CellAccessLog {
 public:
  /// May throw a request to retry, so it must precede the operation.
  CellAccessLog(CallContext& call, const BoundObject& cell);

  void record_read(int64_t version);
  /// Repeats record_read in a later call, if no collection and no interaction has intervened.
  /// Returns false, with no effect, if that needs a new CellAccessLog.
  bool try_repeat_read();
  /// The process's own write has returned a content of `version`.
  void record_result(int64_t version);
  /// Makes the latest read or result the last read.
  void set_last_read();
  void clear_last_read() { entry_->first_read_time = 0; }
  void record_literal_store();
  /// As find_expected_version, for the last read.
  std::optional<int64_t> find_last_read_version() const { return entry_->find_last_read_version(); }
  /// The version after the process's own writes, if nobody else wrote since its latest read or
  /// result.
  int64_t get_known_version() const {
    return entry_->own_write_count + entry_->foreign_write_count;
  }
  /// An atomic update has used the reads of the latest interval in the read set `reads`.
  void consume_reads(Value reads);
  /// Returns the part of the read set `reads` that follows the process's last store of a literal.
  Value omit_superseded_reads(Value reads) const;
  /// Adds the last read of `cell` to `reads` as list_last_reads would, unless they have one.
  static void export_last_read(const CallContext& call, const BoundObject& cell, TaskReads& reads);
  /// Returns the last reads that the process made itself, of the cells that it read after the clock
  /// value `start` and up to `end`. The versions omit its own writes; see add_own_writes.
  static TaskReads list_last_reads(CallContext& call, Value start, Value end);
  /// The same for the first read of each cell after `start`.
  static TaskReads list_first_reads(CallContext& call, Value start);
  /// Whether the log shows a read of `cell` before a first send that followed the time `end`.
  static bool has_only_unshared_reads(const CallContext& call, const BoundObject& cell, Value end);
  /// The process read `cell` after the clock value `start`, and then shared it.
  static void record_unshared_read(CallContext& call, const BoundObject& cell, Value start);
  /// Converts a result of list_last_reads to the present versions.
  static void add_own_writes(const CallContext& call, TaskReads& reads);
  /// `trailer` is a bytevector with the reads that the captured values of this process depend on.
  /// It is #t for a task that may be rerun, which must be able to repeat its stores.
  static void inherit_reads(CallContext& call, Value trailer);
  /// The `filter` of this and of list_pinned_reads is that of decode_reads.
  static TaskReads list_inherited_reads(const CallContext& call, CellFilter filter = {});
  /// Returns the number of the process's writes of shared cells.
  static int64_t count_own_writes(CallContext& call);
  /// As inherit_reads, for a closure that may be called at any time. It replaces no read.
  static void adopt_reads(CallContext& call, const TaskReads& reads);
  /// A list of (site source ...), innermost first. A source is #f, a result of list_last_reads in a
  /// bytevector, a cell that was read before it was shared, a vector of those, or a pair of the
  /// clock value that precedes the reads and one of those.
  static Value get_pins(const CallContext& call);
  static void set_pins(CallContext& call, Value pins);
  /// Returns the reads of `pins` that have not been released.
  static TaskReads list_pinned_reads(const CallContext& call, Value pins, CellFilter filter = {});
  /// As find_expected_version, for the pinned reads.
  std::optional<int64_t> find_pinned_version() const;
  /// Returns the reads of the running process, which is a task. Those of the cells that `result`
  /// reaches include reads from before the cells were shared.
  static TaskReads export_reads(const CallContext& call, Value result = kFalse);
  /// Returns the last reads of the running process since its previous reply. Those of the cells
  /// that `reply` reaches include reads from before the cells were shared. It omits those that the
  /// encoded `carried_reads` cover. The second result is #f, or a snapshot with further reads.
  static std::pair<TaskReads, Value> export_reply_reads(CallContext& call, Value reply,
                                                        Value carried_reads);
  /// Call it once the reply has been sent.
  static void record_reply(CallContext& call);
  /// May throw a request to retry, so that import_reads will not.
  static void prepare_import(CallContext& call);
  /// May throw a request to retry, and is idempotent.
  static void import_reads(CallContext& call, const TaskReads& reads);
  /// The same for a result of encode_reads. A frozen one is a *snapshot*, which a sender repeats. A
  /// repetition takes constant time, and is applied to the entry of each cell when that is next
  /// used.
  static void import_encoded_reads(CallContext& call, Value reads);
  /// The process's own write has given the cell `version`.
  void record_write(int64_t version);

  /// Returns the version that the cell has unless another process wrote it after a read in the read
  /// set `reads`; a negative one if that is known. Returns nothing if there was no such read.
  std::optional<int64_t> find_expected_version(Value reads,
                                               bool may_have_unshared_read = true) const;

 private:
  /// A slot of an open-addressing hash table. Times are values of the read clock.
  struct Entry {
    uint64_t cell_hash = 0;  ///< Zero in an empty slot.
    int64_t own_write_count = 0;
    int64_t foreign_write_count = 0;  ///< As the last read saw it.
    int64_t stale_read_time = 0;      ///< Of the last read that saw a lower count.
    int64_t creation_time = 0;
    std::array<int64_t, 5> read_times{};  ///< The last ones, newest first.
    /// At least `min_foreign_write_count` writes up to this version were by other processes.
    int64_t foreign_write_version = 0;
    int64_t min_foreign_write_count = 0;
    int64_t stale_import_time = 0;  ///< Of the last read by a task that was stale on arrival.
    /// The time of the first read to export, or 0, and the lowest count that one of them saw.
    int64_t exported_read_time = 0;
    int64_t exported_foreign_write_count = 0;
    /// The time of the first read that counts for invariant 7, or 0 if there is no last read.
    int64_t first_read_time = 0;
    int64_t last_read_time = 0;
    int64_t last_read_foreign_write_count = 0;  ///< Negative if it was stale on arrival.
    int64_t release_time = -1;                  ///< See invariant 8.
    bool is_last_read_imported = false;
    bool has_own_access = false;  ///< Otherwise it has only imported reads.
    bool has_stored_literal = false;
    std::array<bool, 5> padding{};

    /// Whether it records only a write by a task.
    bool is_unused() const { return !has_own_access && first_read_time == 0; }
    std::optional<int64_t> find_last_read_version() const;
    void observe_version(int64_t version);
    void append_read(int64_t count, int64_t time);
    void set_last_read();
    /// Makes the latest read count for the receiver of the task's outcome.
    void export_latest_read();
    void import_read(int64_t version, int64_t time);
    int64_t get_last_use_time() const { return std::max(creation_time, read_times[0]); }
    /// A lower bound on the time of the first read after `time`, or INT64_MAX.
    int64_t find_read_after(int64_t time) const;
  };
  class Table;

  CellAccessLog(CallContext& call, uint64_t cell_hash);
  /// Sets the last read of a cell that the process uses for the first time.
  void find_initial_read(const BoundObject& cell);
  void set_inherited_read(int64_t version);
  void import_read(int64_t version);

  CallContext& call_;
  Value table_;
  Entry* entry_;
  std::span<uint64_t> recent_hashes_;
  int64_t sharing_time_;  ///< When the process last shared a cell.
};

/// Returns the union of two read sets. To bound its length, it may include other reads.
Value join_read_sets(Heap& heap, Value first, Value second);

}  // namespace alate
