#include "node/outboxes.h"

#include <bit>
#include <mutex>

#include "cluster/routing/signal_service.h"
#include "codec/wire/encoded_messages.h"
#include "net/batch_policy.h"
#include "value/identity.h"

namespace alate {
namespace {

/// By how much one worker can exceed a channel's window before the SendGate closes.
constexpr size_t kMaxDecodedSize = 128 << 10;
/// A second copy of a larger encoding costs more than the lock.
constexpr size_t kMaxEncodingSize = 4 << 10;

/// Precedes the encoding of each signal.
struct RecordHeader {
  Value sender;
  Value target;
  Value ref;
  uint32_t expansion_factor;
  uint16_t encoding_size;
  SignalKind kind;
  bool is_loss_silent;
};

}  // namespace

Outboxes::Outboxes(size_t worker_count, BatchPolicy& batch_policy)
    : outboxes_(worker_count),
      ticket_increment_(std::bit_ceil(worker_count)),
      batch_policy_(batch_policy) {
  for (size_t index = 0; index < worker_count; ++index) outboxes_[index].ticket = index;
}

void Outboxes::set_service(SignalService& service) {
  service_ = &service;
  gate_ = &service.get_gate();
}

bool Outboxes::try_append(size_t worker_index, uint16_t& ticket, const Signal& signal,
                          ByteView encoding) {
  // A RecordHeader has no tag.
  if (encoding.size() > kMaxEncodingSize || signal.tag != 0) return false;
  if (const size_t last_index = ticket & (ticket_increment_ - 1);
      last_index != worker_index && outboxes_[last_index].ticket == ticket &&
      has_signals(last_index))
    return false;

  Outbox& outbox = outboxes_[worker_index];
  const std::lock_guard guard(outbox.lock);
  if (!outbox.has_signals) outbox.has_signals = true;  // Before the gate is read, for invariant 2.
  if (outbox.decoded_size > kMaxDecodedSize || !gate_->admits(get_global_id(signal.target)))
    return false;
  const RecordHeader header{signal.sender,
                            signal.target,
                            signal.ref,
                            static_cast<uint32_t>(compute_expansion_factor(encoding)),
                            static_cast<uint16_t>(encoding.size()),
                            signal.kind,
                            signal.is_loss_silent};
  outbox.records.append_record(header, encoding);
  outbox.decoded_size += sizeof(header) + header.expansion_factor * encoding.size();
  ticket = outbox.ticket;
  return true;
}

void Outboxes::drain_outbox(size_t worker_index) {
  if (!has_signals(worker_index) || std::exchange(is_draining_, true)) return;
  Outbox& outbox = outboxes_[worker_index];
  {
    const std::lock_guard guard(outbox.lock);
    std::swap(outbox.records, outbox.drained_records);
    outbox.decoded_size = 0;
    outbox.ticket.store(outbox.ticket + ticket_increment_, std::memory_order_release);
    outbox.has_signals.store(false, std::memory_order_release);
  }
  prefetch_bytes(outbox.drained_records.get_content().data(), kStreamPrefetchDistance);
  for (ByteReader reader(outbox.drained_records.get_content()); !reader.is_at_end();) {
    const auto header = reader.read_fixed<RecordHeader>();
    batch_policy_.record_frame(mix_bits(header.sender.get_bits()), header.target.get_bits());
    service_->get_sender().send_buffered_signal(
        {.kind = header.kind,
         .sender = get_global_id(header.sender),
         .target = get_global_id(header.target),
         .ref = has_ref(header.kind) ? get_global_id(header.ref) : GlobalId(),
         .is_loss_silent = header.is_loss_silent},
        reader.read_raw(header.encoding_size), header.expansion_factor);
  }
  outbox.drained_records.clear();
  is_draining_ = false;
}

}  // namespace alate
