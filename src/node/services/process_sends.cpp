#include "node/services/process_sends.h"

#include "cluster/storage/failure_encoding.h"
#include "codec/stored/stored_datum.h"
#include "data/error_report.h"
#include "heap/unlimited_allocation.h"
#include "node/services/service_component.h"
#include "process/workers/worker.h"

namespace alate {
namespace {

constexpr size_t kMaxBufferedSize = 1 << 20;
/// While its node is full, a process may still have this much unconfirmed, so that a flood to an
/// unavailable shard stops only its own sender.
constexpr size_t kMinProcessLimit = 64 << 10;

bool may_be_applied_later(const ChunkOutcome& outcome) {
  return outcome.failure && outcome.failure->kind == FailureKind::kNodeDownUnknown;
}

}  // namespace

std::vector<std::string> SendErrors::format_messages() const {
  std::vector<std::string> messages;
  if (failure) messages.push_back("a service-send has failed: " + failure->message);
  for (const auto& [name, datum] : raised_values) {
    messages.push_back("the handler of the service " + name + " raised for a service-send: " +
                       format_raised_object(decode_read_only_datum(datum, {})));
  }
  return messages;
}

ProcessSends* ProcessSends::find_current(CallContext& call) {
  return call.get_process_local(get_unflushed_sends_key()).is_false() ? nullptr
                                                                      : &obtain_current(call);
}

ProcessSends& ProcessSends::obtain_current(CallContext& call) {
  Process& process = Worker::get_current().get_process();
  auto* sends = static_cast<ProcessSends*>(find_unconfirmed_sends(process));
  if (sends != nullptr && !sends->has_saved_errors_) [[likely]]
    return *sends;
  if (sends == nullptr) {
    auto created = std::make_shared<ProcessSends>(process.get_pid());
    sends = created.get();
    const std::lock_guard guard(process.lock);
    process.get_extension().unconfirmed_sends = std::move(created);
  }
  sends->load_errors(call);
  return *sends;
}

void ProcessSends::load_errors(CallContext& call) {
  const Value saved = call.get_process_local(get_unflushed_sends_key());
  call.set_process_local(get_unflushed_sends_key(), kTrue);
  has_saved_errors_ = false;
  if (!BytevectorRef::matches(saved)) return;
  const std::lock_guard guard(mutex_);
  errors_ = decode_frame<SendErrors>(get_raw_bytes(saved));
}

void ProcessSends::save_errors(CallContext& call) {
  const SendErrors errors = take_errors();
  if (errors.is_empty()) return;
  const UnlimitedAllocation allocation(call.get_heap());
  call.set_process_local(get_unflushed_sends_key(),
                         call.get_heap().make_bytevector(encode_frame(errors)));
  has_saved_errors_ = true;
}

bool ProcessSends::try_allow_pause() {
  is_pause_waiting_ = true;
  if (pending_count_ != 0) return false;
  is_pause_waiting_ = false;
  return true;
}

ProcessSends::Target& ProcessSends::obtain_target(std::string_view name) {
  for (Target& target : targets_) {
    if (are_bytes_equal(target.name, name)) return target;
  }
  return targets_.emplace_back(Target{std::string(name)});
}

bool ProcessSends::is_full() const {
  const ServiceComponent& component = get_service_component();
  return buffered_size_ >= kMaxBufferedSize || component.is_stopping() ||
         (buffered_size_ + submitted_size_ >= kMinProcessLimit && component.is_full());
}

ProcessSends::AddStatus ProcessSends::add_send(std::string_view name, ByteView key_id,
                                               ByteView body) {
  const size_t shard_index = compute_shard_index(key_id);
  std::unique_lock guard(mutex_);
  Target& target = obtain_target(name);
  if (errors_.failure) return AddStatus::kFailed;
  if (!target.is_known) return AddStatus::kUnknownService;
  if (is_pause_waiting_.load(std::memory_order_relaxed)) return AddStatus::kPausing;
  if (is_full()) return AddStatus::kFull;
  Bytes& buffer = target.buffers[shard_index];
  const size_t former_size = buffer.size();
  append_request(buffer, key_id, body);
  if (former_size == 0) {
    ++target.chunk_count;
    ++pending_count_;
  }
  const bool is_first = buffered_size_ == 0;
  buffered_size_ += buffer.size() - former_size;
  guard.unlock();
  if (is_first)
    post_to_node(
        [self = shared_from_this()] { get_service_component().schedule_submission(self); });
  return AddStatus::kAdded;
}

bool ProcessSends::is_service_known(std::string_view name) {
  const std::lock_guard guard(mutex_);
  return obtain_target(name).is_known;
}

void ProcessSends::set_service_known(std::string_view name, bool is_known) {
  const std::lock_guard guard(mutex_);
  obtain_target(name).is_known = is_known;
}

std::optional<Failure> ProcessSends::take_failure() {
  const std::lock_guard guard(mutex_);
  return std::exchange(errors_.failure, std::nullopt);
}

std::optional<Bytes> ProcessSends::take_raised_value(const std::string& name) {
  const std::lock_guard guard(mutex_);
  auto& values = errors_.raised_values;
  const auto entry = name.empty() ? values.begin() : values.find(name);
  if (entry == values.end()) return std::nullopt;
  return std::move(values.extract(entry).mapped());
}

SendErrors ProcessSends::take_errors() {
  const std::lock_guard guard(mutex_);
  return std::exchange(errors_, {});
}

void ProcessSends::submit_buffers(ChunkKind kind) {
  ServiceComponent& component = get_service_component();
  const std::lock_guard guard(mutex_);
  if (buffered_size_ == 0) return;
  for (Target& target : targets_) {
    for (size_t index = 0; index < kShardCount; ++index) {
      const size_t size = target.buffers[index].size();
      if (size == 0) continue;
      component.get_protocol().submit_chunk(
          target.name, index, {kind, std::exchange(target.buffers[index], {})},
          [self = shared_from_this(), &target, index, size](const ChunkOutcome& outcome) {
            self->finish_sends(target, index, size, outcome);
          });
    }
  }
  component.add_unconfirmed_size(static_cast<int64_t>(buffered_size_));
  submitted_size_ += std::exchange(buffered_size_, 0);
}

void ProcessSends::finish_sends(Target& target, size_t shard_index, size_t size,
                                const ChunkOutcome& outcome) {
  ServiceComponent& component = get_service_component();
  component.add_unconfirmed_size(-static_cast<int64_t>(size));
  component.record_outcome(target.name, outcome.failure);
  std::unique_lock guard(mutex_);
  const bool had_errors = !errors_.is_empty();
  submitted_size_ -= size;
  --target.chunk_count;
  if (outcome.result) errors_.raised_values.try_emplace(target.name, outcome.result->value);
  if (outcome.failure) {
    if (!errors_.failure || may_be_applied_later(outcome)) errors_.failure = outcome.failure;
    if (outcome.failure->kind == FailureKind::kInvalidName) target.is_known = false;
    // The buffered sends to this shard would be applied after a gap.
    if (const Bytes discarded = std::exchange(target.buffers[shard_index], {});
        !discarded.empty()) {
      buffered_size_ -= discarded.size();
      --target.chunk_count;
      --pending_count_;
    }
  }
  const bool has_new_errors = !had_errors && !errors_.is_empty();
  guard.unlock();
  if (has_new_errors) component.record_errors(shared_from_this());
  finish_chunk(target.name, shard_index, may_be_applied_later(outcome));
}

void ProcessSends::finish_chunk(const std::string& name, size_t shard_index,
                                bool may_be_applied_later) {
  if (may_be_applied_later && get_scheduler().has_process(pid_)) {
    get_service_component().get_protocol().submit_chunk(
        name, shard_index, {}, [=, self = shared_from_this()](const ChunkOutcome& outcome) {
          self->finish_chunk(name, shard_index,
                             outcome.failure && outcome.failure->kind != FailureKind::kInvalidName);
        });
  } else if (--pending_count_ == 0 && is_pause_waiting_.exchange(false)) {
    get_scheduler().wake_process(pid_);
  }
  if (waiter_ && is_satisfied(*waiter_)) std::exchange(waiter_, std::nullopt)->token.complete();
}

void ProcessSends::submit_call(const std::string& name, ByteView key_id, ByteView body,
                               RequestToken token) {
  submit_buffers(ChunkKind::kSends);
  RequestChunk chunk{ChunkKind::kCall};
  append_request(chunk.requests, key_id, body);
  const size_t shard_index = compute_shard_index(key_id);
  ++pending_count_;
  get_service_component().get_protocol().submit_chunk(
      name, shard_index, std::move(chunk),
      [=, self = shared_from_this()](const ChunkOutcome& outcome) {
        get_service_component().record_outcome(name, outcome.failure);
        self->finish_chunk(name, shard_index, may_be_applied_later(outcome));
        token.complete({.data = outcome});
      });
}

bool ProcessSends::is_satisfied(const Waiter& waiter) {
  const std::lock_guard guard(mutex_);
  switch (waiter.condition) {
    case Condition::kRoom:
      return !is_full();
    case Condition::kServiceFlushed:
      return obtain_target(waiter.name).chunk_count == 0;
    case Condition::kAllFlushed:
      return buffered_size_ + submitted_size_ == 0;
    default:
      return pending_count_ == 0;
  }
}

void ProcessSends::await_condition(Condition condition, std::string name, RequestToken token) {
  submit_buffers(condition == Condition::kRoom ? ChunkKind::kSends : ChunkKind::kAwaitedSends);
  waiter_ = {condition, std::move(name), token};
  if (is_satisfied(*waiter_)) std::exchange(waiter_, std::nullopt)->token.complete();
}

}  // namespace alate
