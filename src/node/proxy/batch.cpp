#include "node/proxy/batch.h"

#include <algorithm>

#include "codec/wire/wire.h"
#include "heap/condition.h"
#include "node/node.h"
#include "node/proxy/home.h"
#include "node/proxy/messages.h"
#include "node/proxy/work_estimate.h"
#include "objects/shared_cell.h"
#include "process/runtime.h"
#include "vm/call_context.h"

namespace alate {
namespace {

/// As Answer::data. Otherwise it is the result itself, if that is no pointer.
struct RaisedMessage {};
struct TooLarge {};
struct UnavailableResult {
  std::string node_name;
};
struct NodeDown {
  std::string node_name;
  ErrorOutcome outcome;
};

std::string find_home_name(const BoundObject& proxy) {
  const BoundReference successor = proxy.get_successor();
  return get_node().get_node_name((successor ? get_handle(successor) : proxy).get_id().node);
}

void answer_with_value(Heap& heap, OperationResult result, std::span<const RequestToken> tokens) {
  for (const RequestToken& token : tokens) {
    if (!result.is_raised && !result.value.is_pointer()) {
      token.complete({.data = result.value});
      continue;
    }
    token.complete({.message = copy_to_message(heap, result.value, kProxySendOptions),
                    .data = result.is_raised ? RaisedMessage{} : std::any()});
  }
}

/// Answers with a CellState as Answer::data. A content that is a pointer is in Answer::message.
void answer_with_version(Heap& heap, const BoundObject& proxy, OperationKind kind,
                         OperationResult result, std::span<const RequestToken> tokens) {
  if (!result.value.is_pair()) throw DecodeError("a returned content has no version");
  const CellState state{freeze_content(heap, get_car(result.value), proxy),
                        get_cdr(result.value).get_fixnum()};
  if (kind == OperationKind::kRead && proxy.is_proxy())
    static_cast<const Proxy&>(proxy).get_cell_cache().record_reply(state);
  for (const RequestToken& token : tokens) {
    Answer answer{.data = state};
    if (state.content.is_pointer())
      answer.message = copy_to_message(heap, state.content, kProxySendOptions);
    token.complete(std::move(answer));
  }
}

void answer_waiters(Heap& heap, const BoundObject& proxy, OperationKind kind,
                    OperationResult result, std::span<const RequestToken> tokens) {
  if (result.is_unavailable()) {
    const std::any failure = Operation{kind}.has_effect()
                                 ? std::any(UnavailableResult{find_home_name(proxy)})
                                 : std::any(TooLarge{});
    for (const RequestToken& token : tokens) token.complete({.data = failure});
    return;
  }
  if (result.is_raised || kind == OperationKind::kUpdate || proxy.get_type() == ObjectType::kPort)
    return answer_with_value(heap, result, tokens);
  if (returns_version(kind)) return answer_with_version(heap, proxy, kind, result, tokens);
  answer_with_value(heap, {freeze_content(heap, result.value, proxy)}, tokens);
}

/// Only a node-down error may follow an operation that has been applied.
[[noreturn]] void throw_unavailable_result_error(const std::string& node_name) {
  SchemeError error(ErrorKind::kNodeDown,
                    "node " + node_name +
                        " may have applied the operation, but its result cannot be received within "
                        "this node's --max-memory");
  error.node_name = node_name;
  error.outcome = ErrorOutcome::kUnknown;
  throw std::move(error);
}

}  // namespace

void OperationBatch::add_operation(const Operation& operation, RequestToken token) {
  if (operation.kind == OperationKind::kRead) return readers_.push_back(token);
  for (const Value operand : {operation.first, operation.second}) {
    if (operand.is_pointer()) operands_.emplace_back(operand);
  }
  operations_.push_back(operation);
  add_waiter(operation, token);
}

OperationBatch OperationBatch::extract_reads() {
  OperationBatch reads;
  reads.readers_ = std::exchange(readers_, {});
  return reads;
}

OperationBatch OperationBatch::extract_small_operations() {
  OperationBatch small = extract_reads();
  const OperationBatch writes = std::exchange(*this, {});
  for (size_t index = 0; index < writes.waiters_.size(); ++index) {
    const Operation& operation = writes.operations_[index];
    (has_small_operands(operation) ? small : *this)
        .add_operation(operation, writes.waiters_[index].token);
  }
  return small;
}

bool OperationBatch::has_large_write() const {
  return !std::ranges::all_of(operations_, has_small_operands);
}

OperationBatch OperationBatch::extract_prefix(size_t max_write_count) {
  const size_t count = std::max<size_t>(max_write_count, readers_.empty() ? 1 : 0);
  if (count >= waiters_.size()) return std::exchange(*this, {});
  OperationBatch prefix = extract_reads();
  for (size_t index = 0; index < count; ++index)
    prefix.add_operation(operations_[index], waiters_[index].token);
  operations_.erase(operations_.begin(), operations_.begin() + count);
  waiters_.erase(waiters_.begin(), waiters_.begin() + count);
  operands_.erase(operands_.begin(), operands_.begin() + prefix.operands_.size());
  return prefix;
}

void OperationBatch::prepend_operations(const OperationBatch& refused) {
  const OperationBatch queued = std::exchange(*this, {});
  for (const OperationBatch* batch : {&refused, &queued}) {
    for (size_t index = 0; index < batch->waiters_.size(); ++index)
      add_operation(batch->operations_[index], batch->waiters_[index].token);
    readers_.insert(readers_.end(), batch->readers_.begin(), batch->readers_.end());
  }
}

void OperationBatch::withdraw_abandoned_operations() {
  for (size_t index = 0; index < operations_.size(); ++index) {
    if (waiters_[index].token.is_pending()) continue;
    operations_[index] = {OperationKind::kRead};
    waiters_[index].kind = OperationKind::kRead;
  }
}

Bytes OperationBatch::encode_details() const {
  Bytes details;
  ByteWriter writer(details);
  writer.write_fixed(ProxyHome::RequestKind::kOperations);
  writer.write_varint(readers_.empty() ? 0 : readers_.size() - 1);
  return details;
}

Payload OperationBatch::encode_request() {
  if (!readers_.empty()) operations_.push_back({OperationKind::kRead});
  const ScratchHeap scratch;
  return encode_operations(scratch.get_heap(), operations_);
}

void OperationBatch::complete(const BoundObject& proxy, const ProxyReply& reply) const {
  if (reply.status == ProxyReply::Status::kTooLarge) return answer_all(TooLarge{});
  if (reply.status != ProxyReply::Status::kApplied) {
    const bool is_unknown = reply.status == ProxyReply::Status::kUnknown;
    return fail(proxy, is_unknown ? ErrorOutcome::kUnknown : ErrorOutcome::kNotApplied);
  }
  if (is_small_payload(reply.payload)) return deliver_results(proxy, reply.payload);
  get_runtime().background.submit_work(&proxy, [*this, pinned = Pinned(proxy), reply] {
    deliver_results(pinned.get_object<BoundObject>(), reply.payload);
  });
}

void OperationBatch::deliver_results(const BoundObject& proxy, const Payload& payload) const {
  const ScratchHeap scratch;
  Heap& heap = scratch.get_heap();
  try {
    const auto results =
        decode_results(heap, proxy.get_id(), payload, waiters_.size() + !readers_.empty());
    for (size_t index = 0; index < waiters_.size(); ++index) {
      const auto& [kind, token] = waiters_[index];
      answer_waiters(heap, proxy, kind, results[index], {&token, 1});
    }
    if (!readers_.empty())
      answer_waiters(heap, proxy, OperationKind::kRead, results.back(), readers_);
  } catch (const std::exception&) {
    fail(proxy, ErrorOutcome::kUnknown);
  }
}

void OperationBatch::fail(const BoundObject& proxy, ErrorOutcome outcome) const {
  answer_all(NodeDown{find_home_name(proxy), outcome});
}

void OperationBatch::answer_all(const std::any& failure) const {
  for (const Waiter& waiter : waiters_) waiter.token.complete({.data = failure});
  for (const RequestToken& token : readers_) token.complete({.data = failure});
}

Value convert_answer(CallContext& call, const Answer& answer) {
  if (const auto* immediate = std::any_cast<Value>(&answer.data)) return *immediate;
  if (std::any_cast<TooLarge>(&answer.data) != nullptr) throw_refusal_error();
  if (const auto* failure = std::any_cast<UnavailableResult>(&answer.data))
    throw_unavailable_result_error(failure->node_name);
  if (const auto* failure = std::any_cast<NodeDown>(&answer.data)) {
    throw_node_down_error(failure->node_name, failure->outcome);
  }
  const Value value = unpack_message(call.get_heap(), *answer.message);
  if (!answer.data.has_value()) return value;
  if (ConditionRef::matches(value) && !is_in_shared_space(value) &&
      load_slot(value, ConditionRef::kBacktrace).is_false()) {
    call.get_heap().store_slot(value, ConditionRef::kBacktrace, call.capture_backtrace());
  }
  return call.raise(value);
}

CellState convert_versioned_answer(CallContext& call, const Answer& answer) {
  const auto* state = std::any_cast<CellState>(&answer.data);
  if (!state) return {convert_answer(call, answer)};
  if (!answer.message) return *state;
  return {unpack_message(call.get_heap(), *answer.message), state->version};
}

}  // namespace alate
