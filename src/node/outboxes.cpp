// The path of a message to another node:
//
// 1. The sending worker encodes the value. A tree of up to 1 KB of plain data takes one pass
//    (`codec/wire/small_value.h`).
// 2. It appends the bytes to its outbox, without the node's lock, if the send gate admits the
//    target: its node is live and not congested, and it has not migrated, lost a message or had one
//    held. Calls, replies and exit signals go the same way. Any other signal, and a value that
//    exceeds 4 KB or refers to code, segments or cells, takes the lock, which first drains every
//    outbox. After the eighth message to one target in one activation of a process, the rest form a
//    burst, which is one frame. A long built-in call by the sender delays its open bursts.
// 3. Every 100 us, and before it idles, a worker drains its outbox into the channels. One thread at
//    a time encrypts and writes for all workers. While all workers are busy and traffic is diffuse
//    among pairs of processes, by the router's rule, a channel waits up to 2 ms for 4 KB of plain
//    messages.
// 4. The polling thread takes the receiving node's lock once per 32 packets, and sorts plain
//    messages into one inbox per worker, by target. It releases the lock and copies them into
//    mailboxes. Above 300,000 messages/s, each worker does that for its own inbox, so a process
//    stays in one core's cache. Any other signal or frame waits for the messages before it.
// 5. `recv` decodes straight into the receiver's heap, unless the message refers to code, segments
//    or cells.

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
