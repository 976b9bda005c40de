#pragma once

#include <array>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/ids.h"
#include "base/mix_bits.h"

namespace alate {

/// Tells a worker, without the node's lock, whether a send would succeed at once. It may then put
/// the signal in its outbox, for SignalSender::send_buffered_signal(). A hash collision only
/// denies.
///
/// Invariants:
/// 1. A node is open only while it is live, not draining and not congested.
/// 2. A target is excluded while it has a route entry, a hold or a loss mark.
class SendGate {
 public:
  /// Thread-safe, unlike the other methods.
  bool admits(GlobalId target) const {
    const size_t index = get_target_index(target);
    return open_nodes_[get_node_index(target.node)] == target.node && target.node != kNoNode &&
           (!has_exclusions_ || (excluded_bits_[index / kWordSize] >> index % kWordSize & 1) == 0);
  }

  void open_node(NodeId node) {
    std::atomic<NodeId>& entry = open_nodes_[get_node_index(node)];
    if (entry != node) entry = node;
  }
  void close_node(NodeId node) { open_nodes_[get_node_index(node)] = kNoNode; }

  /// Exclusions are counted.
  void add_exclusion(GlobalId target) {
    const size_t index = get_target_index(target);
    if (++exclusion_counts_[index] == 1) toggle_exclusion(index);
  }
  void remove_exclusion(GlobalId target) {
    const size_t index = get_target_index(target);
    if (--exclusion_counts_.at(index) != 0) return;
    exclusion_counts_.erase(index);
    toggle_exclusion(index);
  }

 private:
  static constexpr int kNodeHashBits = 11;
  static constexpr int kTargetHashBits = 16;
  static constexpr size_t kWordSize = 64;

  static size_t get_node_index(NodeId node) { return node * kGoldenRatio >> (64 - kNodeHashBits); }
  static size_t get_target_index(GlobalId target) {
    return (target.node * kGoldenRatio + target.serial) * kGoldenRatio >> (64 - kTargetHashBits);
  }
  void toggle_exclusion(size_t index) {
    excluded_bits_[index / kWordSize] ^= uint64_t{1} << index % kWordSize;
    has_exclusions_ = !exclusion_counts_.empty();
  }

  std::atomic<bool> has_exclusions_ = false;
  std::array<std::atomic<NodeId>, size_t{1} << kNodeHashBits> open_nodes_{};
  std::array<std::atomic<uint64_t>, (size_t{1} << kTargetHashBits) / kWordSize> excluded_bits_{};
  boost::unordered_flat_map<uint32_t, uint32_t> exclusion_counts_;
};

}  // namespace alate
