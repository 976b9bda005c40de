#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>
#include <memory>

#include "objects/shared_cell.h"
#include "process/scheduler.h"
#include "process/speculation/checkpoint.h"
#include "process/speculation/speculation_budget.h"
#include "vm/machine.h"

namespace alate {

class Process;

/// The state of one cell that a speculating process uses.
struct CachedRead {
  BoundObject* cell;
  CellState state;
  int64_t read_cost;  ///< For the SpeculationBudget, as is the next.
  int64_t read_count = 0;
  /// The reader's view of its record of `cell`, which is valid while Heap::get_young_epoch returns
  /// `log_epoch`.
  std::shared_ptr<void> log;
  int64_t log_epoch = 0;
};

/// Lets one process compute ahead with cached contents of shared cells. It is *active* from a
/// checkpoint until the next commit or rollback.
///
/// 1. Each cached state was the cell's state at some time before the process first used it.
/// 2. An active process only computes. Before any other built-in procedure (vm/invoke_builtin.h),
///    a write to a shared cell or its exit, it waits for a *confirmation*: the homes report the
///    versions, in answer to requests that leave after the last cached read.
/// 3. Versions never decrease. So if each equals the cached one, every cached read has returned
///    what the home held at that moment, and the process *commits*.
/// 4. Otherwise it *rolls back* to the checkpoint, as it does before it is inspected, moved,
///    stopped or killed. Its next read goes to the home.
/// 5. What it allocates until it commits is not charged, and so causes no limit error or exit. It
///    rolls back if that memory does not fit.
///
/// Safety uses no clock. A periodic confirmation ends a loop that waits for a write, and bounds the
/// work that a rollback discards.
///
/// Every method needs the claim of the process, and all but visit_roots need it to be attached.
class Speculation {
 public:
  /// Passes the version of the proxy `cell` to `on_done`, on any thread; see VersionReader.
  using VersionQuery =
      std::function<void(BoundObject& cell, std::function<void(std::optional<int64_t>)> on_done)>;
  /// Call it before any process runs. Throws std::invalid_argument for an invalid
  /// ALATE_SPECULATION.
  static void install_version_query(VersionQuery query);

  /// Of all processes of this node. Thread-safe.
  static uint64_t get_rollback_count();

  explicit Speculation(Process& process);

  // For a built-in procedure that reads the shared `cell`, in the running process.

  /// Returns null unless the process is active and can cache `cell`.
  static CachedRead* obtain_cached_read(BoundObject& cell) {
    Speculation* const speculation = running_speculation_;
    if (speculation == nullptr) return nullptr;
    for (CachedRead& read : speculation->reads_) {
      if (read.cell == &cell) return &read;
    }
    return speculation->add_cached_read(cell);
  }
  /// For a read that obtain_cached_read has not served. If this returns true, the built-in
  /// procedure must suspend, and is executed again after a checkpoint. Otherwise it reads at the
  /// home.
  static bool request_checkpoint(BoundObject& cell);

  // For the worker.

  /// See MachineHost::prepare_cached_reads.
  static void take_checkpoint_if_worthwhile();
  /// Stands in for Machine::run while ProcessFlags::is_speculating. `status` is the result of a run
  /// during which that flag was set, if any. Returns a final status only after a commit.
  RunStatus continue_process(std::optional<RunStatus> status);
  /// Whether the process should yield for a confirmation.
  bool is_confirmation_due(Instant now) const;
  /// Commits if that needs no wait, and otherwise rolls back.
  void settle_immediately();
  /// Stands in for the memory charge, and also works on a detached process. Records the growth
  /// since the last charge in MemoryShare::unconfirmed_bytes. If the share or the node has no
  /// memory for it, interrupts the process, which settles it, and returns false.
  bool update_unconfirmed_bytes();

  void visit_roots(const Scheduler::RootVisitor& visitor) const;

 private:
  struct Confirmation;
  enum class Verdict : uint8_t { kPending, kUnchanged, kChanged };

  /// Returns null if the running process may not start to speculate.
  static Speculation* obtain_for_checkpoint();
  CachedRead* add_cached_read(BoundObject& cell);
  /// Says whether the Machine is about to run the process while it is active.
  void set_running(bool is_running);
  void set_unconfirmed_bytes(size_t byte_count);
  void take_checkpoint();
  void start_confirmation();
  Verdict get_verdict() const;
  /// Whether this node already knows of a newer version of a cached cell.
  bool has_outdated_read() const;
  /// Commits or rolls back, by a `verdict` other than kPending.
  void apply_verdict(Verdict verdict);
  /// Makes the exit that `status` reports happen again, after a confirmation.
  static void defer_exit(RunStatus status);

  static inline thread_local constinit Speculation* running_speculation_ = nullptr;

  Process& process_;
  SpeculationBudget budget_;
  std::optional<Checkpoint> checkpoint_;
  boost::container::small_vector<CachedRead, 2> reads_;
  std::shared_ptr<Confirmation> confirmation_;  ///< The one that the process waits for.
  size_t unconfirmed_bytes_ = 0;
  Instant checkpoint_time_;
  /// From the checkpoint to the periodic confirmation. It grows while those succeed.
  Duration confirmation_interval_{};
};

}  // namespace alate
