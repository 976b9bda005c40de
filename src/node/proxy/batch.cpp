#include "node/proxy/batch.h"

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
struct NodeDown {
  std::string node_name;
  ErrorOutcome outcome;
};

void answer_waiters(Heap& heap, const BoundObject& proxy, OperationResult result,
                    std::span<const RequestToken> tokens) {
  if (!result.is_raised && proxy.get_type() != ObjectType::kPort) {
    result.value = freeze_content(heap, result.value, proxy);
  }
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
void answer_readers(Heap& heap, const BoundObject& proxy, OperationResult result,
                    std::span<const RequestToken> tokens) {
  if (result.is_raised) return answer_waiters(heap, proxy, result, tokens);
  if (!result.value.is_pair()) throw DecodeError("the reply to a read has no version");
  const CellState state{freeze_content(heap, get_car(result.value), proxy),
                        get_cdr(result.value).get_fixnum()};
  for (const RequestToken& token : tokens) {
    Answer answer{.data = state};
    if (state.content.is_pointer())
      answer.message = copy_to_message(heap, state.content, kProxySendOptions);
    token.complete(std::move(answer));
  }
}

}  // namespace

void OperationBatch::add_operation(const Operation& operation, RequestToken token) {
  if (operation.kind == OperationKind::kRead) return readers_.push_back(token);
  for (const Value operand : {operation.first, operation.second}) {
    if (operand.is_pointer()) operands_.emplace_back(operand);
  }
  operations_.push_back(operation);
  add_waiter(token);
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
  return encode_operations(scratch.get_heap(), std::exchange(operations_, {}));
}

void OperationBatch::complete(const BoundObject& proxy, const ProxyReply& reply) const {
  if (reply.status == ProxyReply::Status::kTooLarge || reply.payload.dependencies.is_refused)
    return answer_all(TooLarge{});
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
    const auto results = decode_results(heap, payload, waiters_.size() + !readers_.empty());
    for (size_t index = 0; index < waiters_.size(); ++index) {
      answer_waiters(heap, proxy, results[index], {&waiters_[index], 1});
    }
    if (!readers_.empty()) answer_readers(heap, proxy, results.back(), readers_);
  } catch (const std::exception&) {
    fail(proxy, ErrorOutcome::kUnknown);
  }
}

void OperationBatch::fail(const BoundObject& proxy, ErrorOutcome outcome) const {
  const BoundReference successor = proxy.get_successor();
  const NodeId home = (successor ? get_handle(successor) : proxy).get_id().node;
  answer_all(NodeDown{get_node().get_node_name(home), outcome});
}

void OperationBatch::answer_all(const std::any& failure) const {
  for (const auto* tokens : {&waiters_, &readers_}) {
    for (const RequestToken& token : *tokens) token.complete({.data = failure});
  }
}

Value convert_answer(CallContext& call, const Answer& answer) {
  if (const auto* immediate = std::any_cast<Value>(&answer.data)) return *immediate;
  if (std::any_cast<TooLarge>(&answer.data) != nullptr) throw_refusal_error();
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

}  // namespace alate
