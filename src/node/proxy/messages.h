#pragma once

#include <span>
#include <vector>

#include "base/payload.h"
#include "codec/send_options.h"
#include "objects/bound_object.h"

// The payloads of proxy requests and replies.

namespace alate {

inline constexpr SendOptions kProxySendOptions = {.keeps_read_only = true,
                                                  .moves_large_graphs = false};

/// A heap for code that runs with no process. It is emptied when the thread's outermost
/// instance ends.
class ScratchHeap {
 public:
  ScratchHeap() { ++depth_; }
  ScratchHeap(const ScratchHeap&) = delete;
  ScratchHeap& operator=(const ScratchHeap&) = delete;
  ~ScratchHeap() {
    if (--depth_ == 0) get_heap().discard();
  }

  Heap& get_heap() const;

 private:
  static inline thread_local constinit int depth_ = 0;
};

struct OperationResult {
  Value value;
  bool is_raised = false;

  /// Stands for a result that could not be transferred. The operation may have been applied.
  static OperationResult make_unavailable() { return {kFalse, true}; }
  bool is_unavailable() const { return is_raised && value.is_false(); }
};

/// Implements OperationContext::freeze. May throw CollectionRequest if `value` reaches an unshared
/// cell.
Value freeze_content(Heap& heap, Value value, const BoundObject& container);

/// The values must reach no unshared cell. The decoders throw DecodeError.
Payload encode_operations(Heap& heap, std::span<const Operation> operations);
std::vector<Operation> decode_operations(Heap& heap, const Payload& payload);
/// A result that cannot be encoded, or that the requester has no memory for, arrives as unavailable
/// and does not affect the others.
Payload encode_results(Heap& heap, GlobalId object_id, std::span<const OperationResult> results);
std::vector<OperationResult> decode_results(Heap& heap, GlobalId object_id, const Payload& payload,
                                            size_t expected_count);

}  // namespace alate
