#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "base/blob_store.h"
#include "cluster/channel/endpoint.h"
#include "cluster/transfer/transfer_receiver.h"
#include "cluster/transfer/transfer_sender.h"

namespace alate {

class Membership;

/// Carries Payloads in the frames of other services, and makes sure that the code and segments that
/// a payload needs are at the destination before the frame.
///
/// A small blob is sent just ahead of the first frame that needs it, at no cost in latency. A large
/// one is fetched by the destination in verified chunks on the bulk lane, while the frame waits at
/// the sender. That takes two round trips, so tasks *push* blobs of medium size like small ones.
/// The destination pins each blob until the sender releases it or the epoch ends.
///
/// A destination that is short of memory delays a download and asks for releases. If it refuses a
/// blob, the frames that need it still arrive, with Dependencies::is_refused.
///
/// Invariants:
/// 1. A frame is sent only after the destination has, or has refused, each of its blobs.
/// 2. A blob stays pinned at the destination while the sender relies on it.
class Transfer final : public Service, private TransferHost {
 public:
  /// Registers itself with `endpoint`. The arguments must outlive it.
  Transfer(Endpoint& endpoint, const Membership& membership, BlobStore& store);
  ~Transfer() override;

  /// Sends the frame `header` followed by each of `payloads`, which the receiving service reads
  /// with read_payload. While a large segment is in transit the frame is held, and so are later
  /// frames from this method with the same `destination`, `service` and `order_key`. Held frames
  /// are lost if the epoch ends, like unacknowledged ones. `destination` may be this node.
  void send_payload_frame(NodeId destination, ServiceId service, Bytes header,
                          std::span<const Payload> payloads, uint64_t order_key = 0);

  /// Reads one payload of a frame from `source`. Call it inside Service::handle_frame, on every
  /// payload, even of a frame that will be ignored. Throws DecodeError.
  Payload read_payload(ByteReader& reader, NodeId source);
  /// As read_payload(), for the last field of a frame.
  Payload decode_payload(ByteView bytes, NodeId source);

  // The steps of those two, for a service that holds its own frames.

  /// Starts sending what `destination` lacks, and returns whether a normal-lane frame that is sent
  /// now will find all of `dependencies` there. After false, either the ready listeners or
  /// Service::handle_epoch_end will be called for `destination`; then call this again.
  /// It may push bodies of up to `*push_budget` bytes in all, and subtracts them from it.
  bool prepare_dependencies(NodeId destination, const Dependencies& dependencies,
                            size_t* push_budget = nullptr);
  /// Whether `destination` has answered that it refuses one of the prepared `dependencies`.
  bool are_dependencies_refused(NodeId destination, const Dependencies& dependencies);
  void add_ready_listener(std::function<void(NodeId)> listener);

  /// Only for a frame that is sent at once, after prepare_dependencies has returned true. Empty
  /// dependencies are written as one zero byte.
  void write_dependencies(ByteWriter& writer, NodeId destination, const Dependencies& dependencies);
  Dependencies read_dependencies(ByteReader& reader, NodeId source);
  void write_payload(ByteWriter& writer, NodeId destination, const Payload& payload);

  /// The peers that have pinned a blob here for which `predicate` holds.
  std::set<NodeId> list_pinning_senders(
      const std::function<bool(const BlobPtr&)>& predicate) const {
    return receiver_.list_pinning_senders(predicate);
  }
  /// Ends the pins at `peer` that no held frame needs. Calls `on_sent` once the release is sent.
  void release_unneeded_blobs(NodeId peer, std::function<void()> on_sent);

  /// The number of blobs, downloads, uploads and held frames that this node tracks.
  size_t get_entry_count() const;
  TransferSender::Waits get_waits() const { return sender_.get_waits(); }

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;
  void handle_flush() override;

 private:
  struct HeldFrame {
    Bytes header;
    std::vector<Payload> payloads;
  };
  using HeldQueues = std::map<std::pair<ServiceId, uint64_t>, std::deque<HeldFrame>>;

  Instant get_time() override { return endpoint_.get_now(); }
  void send_ordered_frame(NodeId peer, ByteView frame) override;
  void send_bulk_frame(NodeId peer, ByteView frame) override;
  void request_timeout(Instant deadline) override;
  bool is_on_same_machine(NodeId first, NodeId second) override;
  bool can_serve_chunks(NodeId node) override;

  bool try_send_frame(NodeId destination, ServiceId service, Bytes& header,
                      std::span<const Payload> payloads);
  void send_held_frames(NodeId destination);
  void update_watched_peers();
  void schedule_sweep();
  void release_idle_blobs();
  void handle_reclaim(NodeId peer);

  Endpoint& endpoint_;
  const Membership& membership_;
  BlobStore& store_;
  TransferSender sender_;
  TransferReceiver receiver_;
  std::map<NodeId, HeldQueues> held_frames_;
  std::vector<std::function<void(NodeId)>> ready_listeners_;
  std::set<NodeId> answered_peers_;  ///< Since the last flush.
  std::set<NodeId> watched_peers_;
  std::set<NodeId> reclaiming_peers_;
  /// What the frames that this node has sent to itself refer to, by serial number.
  std::map<uint64_t, Dependencies> loopback_dependencies_;
  uint64_t last_loopback_serial_ = 0;
  TimerId receiver_timer_;
  TimerId sweep_timer_;
  uint64_t sweep_count_ = 0;
};

}  // namespace alate
