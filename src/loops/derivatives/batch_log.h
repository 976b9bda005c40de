#pragma once

#include <bit>
#include <span>

#include "loops/derivatives/derivative_plan.h"
#include "loops/derivatives/row_kernels.h"

namespace alate::loops {

/// A DerivativePlan with the records of one batch. It owns nothing.
struct BatchLog {
  /// The offsets of a record in `rows` and `words`.
  struct Offsets {
    size_t rows = 0;
    size_t words = 0;
  };
  /// Consecutive operations that use one record.
  struct Segment {
    std::span<const RowOperation> operations;
    Offsets record;
  };

  /// An operand in each lane.
  struct Lanes {
    uint64_t operator[](size_t lane) const { return words[lane * stride]; }
    double get_float(size_t lane) const { return std::bit_cast<double>((*this)[lane]); }

    const uint64_t* words;
    size_t stride;  ///< 0 or 1.
  };

  Lanes resolve_operand(const RowOperand& operand, Offsets record) const {
    if (operand.kind == RowOperand::Kind::kRow)
      return {rows + record.rows + operand.content * width, 1};
    return {operand.kind == RowOperand::Kind::kWord ? words + record.words + operand.content
                                                    : &operand.content,
            0};
  }

  /// The private words have the registers after those of the plan.
  size_t get_register_count() const { return plan->register_count + private_word_count; }
  size_t get_padded_count() const { return (count + kRowGranule - 1) & -kRowGranule; }

  const DerivativePlan* plan;
  size_t count;  ///< Of the iterations.
  size_t width;  ///< Of a row.
  size_t private_word_count = 0;
  const uint64_t* rows = nullptr;
  const uint64_t* words = nullptr;
  std::span<const Segment> body;  ///< From the last to the first.
  Offsets batch_record;
};

}  // namespace alate::loops
