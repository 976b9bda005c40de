#pragma once

#include <cstdint>

namespace alate {

/// Why a segment exists, which decides what a write to it does. Part of the wire format.
enum class SegmentKind : uint8_t {
  // A write raises a read-only error, and a send shares the objects as they are.
  kFrozen,    ///< The result of `freeze`.
  kSnapshot,  ///< Environments that reach no mutable data.

  // A write raises a read-only error, and a send gives the receiver a mutable copy.
  kLiteral,
  kTaskCapture,
  kDataset,
  kCellContent,
  kCapturedReceipt,  ///< Stands for any receipt of its content in a capture; see receipts.h.

  kCopyOnWrite,  ///< A write gives the writer a private copy.
  kUnassigned,   ///< It is received or is a ClosedSegment, and no process refers to it yet.
};

constexpr bool stays_read_only_when_sent(SegmentKind kind) {
  return kind == SegmentKind::kFrozen || kind == SegmentKind::kSnapshot;
}

constexpr bool is_captured(SegmentKind kind) {
  return kind == SegmentKind::kTaskCapture || kind == SegmentKind::kCapturedReceipt;
}

}  // namespace alate
