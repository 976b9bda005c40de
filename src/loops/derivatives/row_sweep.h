#pragma once

#include "heap/tape.h"
#include "loops/derivatives/batch_log.h"

namespace alate::loops {

/// Receives the adjoints that a RowSweep finds for nodes of the tape.
class NodeSink {
 public:
  /// Adds `adjoints` times `partials` to `node`.
  virtual void add_to_node(TapeNode node, double* adjoints, BatchLog::Lanes partials) = 0;
  /// Likewise, if each lane has its own node.
  virtual void add_to_nodes(const uint64_t* nodes, double* adjoints, BatchLog::Lanes partials) = 0;

 protected:
  ~NodeSink() = default;
};

/// Runs a BatchLog in reverse. A thread may have one at a time.
class RowSweep {
 public:
  /// All adjoints are zero.
  RowSweep(const BatchLog& log, NodeSink& sink);

  /// `slot` is a register times BatchLog::width, plus a lane.
  double& get_adjoint(size_t slot) { return adjoints_[slot]; }

  void sweep_tail();
  void sweep_body();

 private:
  double* get_row(size_t register_index) { return adjoints_ + register_index * log_.width; }
  void sweep_operations(std::span<const RowOperation> operations, BatchLog::Offsets record);
  void sweep_import(const RowOperation& operation, BatchLog::Offsets record);
  void sweep_private_access(const RowOperation& operation, BatchLog::Offsets record);
  void sweep_linear_recurrences();
  void sweep_recurrences();

  const BatchLog& log_;
  NodeSink& sink_;
  const RowKernels& kernels_ = get_row_kernels();
  const size_t length_;
  double* adjoints_;
};

}  // namespace alate::loops
