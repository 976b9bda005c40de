#pragma once

#include "loops/lowering/commit.h"

// The linearization of a batch: a program on *registers*, each a row with one adjoint per lane. Its
// coefficients are partial derivatives that the batch has computed. They are in a *record* of
// words, which all lanes share, and rows. There is one record for the batch, and one for each pass
// of an inner loop.
namespace alate::loops {

struct RowOperand {
  enum class Kind : uint8_t { kConstant, kWord, kRow };

  Kind kind = Kind::kConstant;
  uint64_t content = 0;  ///< The bits of a constant, or an index in the record.
};

/// The comments describe the forward direction.
struct RowOperation {
  enum class Kind : uint8_t {
    kAddRegister,  ///< target += partial * source
    kAddNode,      ///< target += partial * the TapeNode `address`
    kLoad,         ///< target += the private word `address`
    kStore,        ///< The private word `address` = target, where the mask `partial` is true
    kClear,        ///< target = 0
    kLoop,         ///< The passes of the inner loop whose block is `source`
  };

  Kind kind;
  bool clears_target = false;  ///< Beforehand.
  uint32_t target = 0;
  uint32_t source = 0;
  RowOperand partial;
  RowOperand address;
};

struct DerivativePlan {
  /// The derivative of a plain float. No operation reads its adjoint.
  static constexpr uint32_t kZeroRegister = 0;

  /// Invariant floats are recorded on the tape. Each node becomes a word of the batch's record.
  struct InvariantTerm {
    size_t source;  ///< The index of the word with its TapeNode.
    RowOperand partial;
  };
  struct Invariant {
    size_t word_index;
    std::vector<InvariantTerm> terms;
  };

  /// A loop-carried float.
  struct Recurrence {
    uint32_t current;
    uint32_t next;
    RowOperand initial_node;
  };

  std::vector<Invariant> invariants;
  /// The operations of the body, and then those of each inner loop.
  std::vector<std::vector<RowOperation>> blocks;
  /// The operations of the tail that read the body, and those that read the tail.
  std::vector<RowOperation> parallel_tail;
  std::vector<RowOperation> sequential_tail;
  std::vector<Recurrence> recurrences;
  /// Each recurrence only scales its own value, in one operation, and adds results of the body.
  bool are_recurrences_linear = false;

  /// Where the workspace has the record of the batch.
  std::vector<Location> word_locations;
  std::vector<Location> row_locations;

  uint32_t register_count = 1;
  /// Of the floats that the commit may need, by NodeId.
  std::vector<uint32_t> output_registers;
  /// Those of the body that the tail or the commit reads.
  std::vector<uint32_t> body_results;
  bool has_private_derivatives = false;
  bool commits_private_derivatives = false;
};

}  // namespace alate::loops
