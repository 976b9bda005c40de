#include "process/messaging/inboxes.h"

#include <boost/container/static_vector.hpp>

#include "codec/wire/encoded_messages.h"
#include "process/messaging/signal_delivery.h"
#include "process/workers/worker.h"

namespace alate {
namespace {

/// Below this many messages per second, waking a worker costs more than its cache saves.
constexpr double kHeavyMessageRate = 300'000;
constexpr std::chrono::milliseconds kRateWindow{4};
constexpr size_t kPrefetchCount = 16;

}  // namespace

void Inboxes::publish_messages(Instant now) {
  if (now - window_start_ >= kRateWindow) {
    const Seconds elapsed = now - std::exchange(window_start_, now);
    if (std::exchange(window_message_count_, 0) > kHeavyMessageRate * elapsed.count())
      heavy_traffic_end_ = now + 2 * kRateWindow;
  }
  for (Inbox& inbox : inboxes_)
    publish_messages(inbox, is_traffic_heavy(now) ? now + kMaxDelay : now);
}

void Inboxes::publish_messages(Inbox& inbox, Instant deadline) {
  if (inbox.appended_records.is_empty()) return;
  const std::lock_guard guard(inbox.lock);
  if (inbox.published_records.is_empty()) {
    std::swap(inbox.published_records, inbox.appended_records);
    inbox.deadline.store(deadline, std::memory_order_relaxed);
  } else {
    inbox.published_records.append(inbox.appended_records.get_content());
    inbox.appended_records.clear();
  }
  inbox.has_messages = true;
}

void Inboxes::finish_deliveries(Inbox& inbox) {
  publish_messages(inbox, Instant());
  if (inbox.has_messages) deliver_messages(inbox, std::unique_lock(inbox.delivery_mutex));
}

void Inboxes::finish_all_deliveries() {
  for (Inbox& inbox : inboxes_) finish_deliveries(inbox);
}

void Inboxes::deliver_inbox(size_t worker_index) {
  Inbox& inbox = inboxes_[worker_index];
  if (inbox.has_messages && inbox.delivery_mutex.try_lock())
    deliver_messages(inbox, {inbox.delivery_mutex, std::adopt_lock});
}

void Inboxes::deliver_own_inbox(Worker& worker) {
  if (!inboxes_[worker.get_slot_index()].has_messages) return;
  WorkerSlot& slot = worker.get_slot();
  const size_t previous_size = slot.queue.get_size();
  deliver_inbox(worker.get_slot_index());
  if (const size_t size = slot.queue.get_size(); size > previous_size + 1)
    slot.defer_steals(size - previous_size, Clock::now());
}

void Inboxes::distribute_messages(Instant now) {
  Worker* worker = Worker::find_current();
  for (size_t index = 0; index < inboxes_.size(); ++index) {
    if (!inboxes_[index].has_messages) continue;
    if (now >= inboxes_[index].deadline.load(std::memory_order_relaxed)) {
      deliver_inbox(index);
    } else if (worker == nullptr || index != worker->get_slot_index()) {
      get_runtime().pool.wake_slot(index);
    }
  }
  if (worker != nullptr) deliver_own_inbox(*worker);
}

bool Inboxes::has_messages() const {
  return std::ranges::any_of(inboxes_,
                             [](const Inbox& inbox) { return inbox.has_messages.load(); });
}

void Inboxes::deliver_messages(Inbox& inbox, std::unique_lock<AdaptiveMutex> delivery_lock) {
  std::unique_lock guard(inbox.lock);
  std::swap(inbox.published_records, inbox.delivered_records);
  guard.unlock();

  Runtime& runtime = get_runtime();
  std::vector<Signal> flow_signals;
  ByteReader reader(inbox.delivered_records.get_content());
  prefetch_bytes(reader.get_remaining().data(), kStreamPrefetchDistance);
  for (ByteReader lookahead = reader; !reader.is_at_end();) {
    boost::container::static_vector<Value, kPrefetchCount> targets;
    while (targets.size() < kPrefetchCount && !lookahead.is_at_end()) {
      prefetch_bytes(lookahead.get_remaining().data() + kStreamPrefetchDistance, 1);
      const auto header = lookahead.read_fixed<RecordHeader>();
      lookahead.read_raw(header.encoding_size);
      targets.push_back(header.target);
    }
    runtime.processes.prefetch_processes({targets.data(), targets.size()});
    for (const Value target : targets) {
      const auto header = reader.read_fixed<RecordHeader>();
      MessagePtr message = wrap_encoded_value(reader.read_raw(header.encoding_size));
      if (const auto kind =
              deliver_remote_message(runtime, header.sender, target, std::move(message)))
        flow_signals.push_back({.kind = *kind, .sender = target, .target = header.sender});
    }
  }
  inbox.delivered_records.clear();

  guard.lock();
  inbox.has_messages.store(!inbox.published_records.is_empty(), std::memory_order_release);
  guard.unlock();
  delivery_lock.unlock();
  for (const Signal& signal : flow_signals) route_signal(runtime, signal);
}

}  // namespace alate
