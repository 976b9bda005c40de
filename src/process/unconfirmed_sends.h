#pragma once

#include "process/process.h"
#include "vm/machine.h"

namespace alate {

/// What a process has sent to services without waiting. Its migration and its normal exit wait
/// until that is durable.
class UnconfirmedSends {
 public:
  virtual ~UnconfirmedSends() = default;

  /// Returns whether nothing is pending. If not, the process is woken once that holds. The caller
  /// has the lock of the process.
  virtual bool try_allow_pause() = 0;
  /// Moves the errors that the paused process has not seen into its heap, so that they migrate.
  virtual void save_errors(CallContext& call) = 0;
};

/// Needs the claim of `process`.
inline UnconfirmedSends* find_unconfirmed_sends(const Process& process) {
  const ProcessExtension* extension = process.find_extension();
  return extension == nullptr ? nullptr : extension->unconfirmed_sends.get();
}

/// Names the process-local value that is not #f while the process has sends to flush.
Value get_unflushed_sends_key();

/// For a `process` that has returned: if it has sends to flush, makes `machine` do that and then
/// return the same result, and returns true.
bool try_start_exit_flush(Machine& machine, const Process& process);

}  // namespace alate
