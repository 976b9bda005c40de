#include "node/services/handler_run.h"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_set.hpp>

#include "bytecode/named_procedure.h"
#include "codec/stored/stored_datum.h"
#include "heap/condition.h"
#include "node/node.h"
#include "process/workers/worker.h"

namespace alate {
namespace {

constexpr size_t kWindowSize = 128;
/// A request may take this many checks. They are counted, so that a pause of the node is one.
constexpr int kMaxStalledCheckCount = 20;
constexpr std::chrono::seconds kCheckInterval{1};
/// Before a process replaces one that something else has killed.
constexpr std::chrono::milliseconds kRespawnDelay{10};

Bytes encode_raised_value(Heap& heap, Value raised) {
  Bytes datum;
  try {
    append_datum(heap, raised, "a raised value", datum);
  } catch (const SchemeError& error) {
    // The irritants of an error are often what could not be stored.
    const bool has_message = ConditionRef::matches(raised) &&
                             StringRef::matches(load_slot(raised, ConditionRef::kMessage));
    Value substitute = make_condition(heap, SchemeError(error.kind, error.message));
    if (has_message) {
      for (const auto slot : {ConditionRef::kKind, ConditionRef::kMessage})
        initialize_slot(substitute, slot, load_slot(raised, slot));
    }
    append_datum(heap, substitute, "a raised value", datum);
  }
  return datum;
}

}  // namespace

void StoredHandler::apply_round(std::shared_ptr<ShardRound> round, std::function<void()> on_done) {
  std::make_shared<HandlerRun>(shared_from_this(), std::move(round), std::move(on_done))
      ->start_run();
}

void StoredHandler::decode_values() {
  const std::lock_guard guard(mutex_);
  if (handler_.get_value().is_pair()) return;
  initial_state_ = Pinned(decode_read_only_datum(*initial_datum_, kStateSubject));
  handler_ = Pinned(decode_read_only_datum(*handler_datum_, "what a service's handler captures"));
  if (!handler_.get_value().is_pair()) throw_decode_error("the handler of a service is malformed");
}

void HandlerRun::start_run() {
  spawn_process();
  check_progress();
}

void HandlerRun::spawn_process() {
  static const Value kEntryPoint = find_named_procedure("%apply-service-requests").value();
  Scheduler& scheduler = get_scheduler();
  pid_ = scheduler.spawn_process(
      make_message(kEntryPoint),
      {.owner = scheduler.intern_owner({.user = handler_->user_}),
       .on_exit = std::bind_front(&HandlerRun::handle_exit, shared_from_this()),
       .attachment = shared_from_this()});
}

void HandlerRun::check_progress() {
  const size_t count = round_->get_completed_count();
  if (std::exchange(checked_count_, count) != count) stalled_check_count_ = 0;
  if (round_->is_cancelled() || ++stalled_check_count_ > kMaxStalledCheckCount) {
    overdue_index_ = count;
    get_scheduler().kill_process(pid_);
  }
  timer_ = get_node().get_endpoint().start_timer(
      kCheckInterval, [self = shared_from_this()] { self->check_progress(); });
}

void HandlerRun::handle_exit(ExitKind kind, Value value) {
  Heap& heap = Worker::get_current().get_heap();
  const bool is_overdue = overdue_index_ == round_->get_completed_count();
  const bool has_failed = kind == ExitKind::kRaised || kind == ExitKind::kMemoryLimit || is_overdue;
  if (has_failed && !round_->get_remaining_requests().empty()) {
    if (kind != ExitKind::kRaised) {
      value = make_condition(
          heap, {ErrorKind::kLimit,
                 is_overdue ? fmt::format("the service's handler ran for over {} s on one request",
                                          kMaxStalledCheckCount * kCheckInterval.count())
                            : "the service's handler exceeded its user's share of --max-memory"});
    }
    round_->complete_request(ChunkResult{/*is_raised=*/true, encode_raised_value(heap, value)});
  }
  const bool is_done = round_->is_cancelled() || round_->get_remaining_requests().empty();
  if (is_done) round_->encode_changes();
  post_to_node([self = shared_from_this(), is_done, has_failed] {
    Endpoint& endpoint = get_node().get_endpoint();
    if (is_done) {
      endpoint.cancel_timer(self->timer_);
      return std::exchange(self->on_done_, nullptr)();
    }
    if (has_failed) return self->spawn_process();
    endpoint.start_timer(kRespawnDelay, [self] { self->spawn_process(); });
  });
}

Value HandlerRun::prepare_handler() {
  handler_->decode_values();
  mark_if_collecting(handler_->handler_.get_value());
  return get_cdr(handler_->handler_.get_value());
}

void HandlerRun::decode_window(std::span<const ShardRound::Request> requests) {
  window_start_ = round_->get_completed_count();
  window_.assign(requests.size(), Pinned(kAbsent));
  boost::unordered_flat_set<ByteView> keys(requests.size());
  std::vector<ByteView> data;
  std::vector<size_t> indexes;
  for (size_t index = 0; index < requests.size(); ++index) {
    const ByteView key = requests[index].key;
    const std::optional<ByteView> body = round_->find_state(key);
    if (!body) continue;
    const ByteView datum = KeyedBody(key, *body).value;
    // An earlier request in the window may change the state.
    if (!keys.insert(key).second || !is_small_datum(datum)) continue;
    data.push_back(datum);
    indexes.push_back(index);
  }
  const std::vector<Value> states = decode_small_data(data, kStateSubject);
  for (size_t index = 0; index < states.size(); ++index)
    window_[indexes[index]] = Pinned(states[index]);
}

Value HandlerRun::decode_state(ByteView key) {
  const std::optional<ByteView> body = round_->find_state(key);
  is_new_key_ = !body;
  return body ? decode_read_only_datum(KeyedBody(key, *body).value, kStateSubject)
              : handler_->initial_state_.get_value();
}

Value HandlerRun::take_request(Heap& heap) {
  const std::span<const ShardRound::Request> requests = round_->get_remaining_requests();
  if (requests.empty() || round_->is_cancelled()) return kFalse;
  const size_t index = round_->get_completed_count();
  if (index >= window_start_ + window_.size())
    decode_window(requests.first(std::min(kWindowSize, requests.size())));
  state_ = std::exchange(window_[index - window_start_], Pinned(kAbsent));
  is_new_key_ = false;
  if (state_.get_value() == kAbsent) state_ = Pinned(decode_state(requests.front().key));
  const KeyedBody request(requests.front().key, requests.front().body);
  constexpr size_t kFuelPerRequest = 100;
  heap.charge_fuel(kFuelPerRequest);
  return heap.make_object(ObjectType::kMultipleValues,
                          {get_car(handler_->handler_.get_value()), decode_datum(heap, request.key),
                           state_.get_value(), decode_datum(heap, request.value)});
}

void HandlerRun::complete_request(Heap& heap, Value reply, Value state) {
  const ShardRound::Request& request = round_->get_remaining_requests().front();
  std::optional<ChunkResult> result;
  if (request.chunk->content.kind == ChunkKind::kCall)
    append_datum(heap, reply, "a reply", result.emplace().value);
  if (state != state_.get_value() || is_new_key_) {
    state_bytes_ = KeyedBody(request.key, request.body).prefix;
    append_datum(heap, state, "a state", state_bytes_);
    if (!round_->try_store_state(state_bytes_)) {
      throw SchemeError(ErrorKind::kLimit, "the user " + handler_->user_ +
                                               " has no storage left in --max-memory for a new or "
                                               "larger state of the service");
    }
  }
  round_->complete_request(std::move(result));
}

}  // namespace alate
