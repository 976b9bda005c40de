#include "etcd/transaction_batcher.h"

#include <algorithm>
#include <span>
#include <unordered_set>

#include "cluster/catalog/catalog_state.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

using rpc::TxnRequest;
using rpc::TxnResponse;

constexpr size_t kMaxReadBatchCount = 2;
constexpr size_t kMaxBatchRequestCount = 256;
/// A batch ends with the transaction that takes it past this size.
constexpr size_t kBatchBytes = size_t{512} << 10;
/// A write whose attempt is unanswered at its deadline has an unknown outcome.
constexpr std::chrono::seconds kRefusalTimeout{1};

/// The keys of the transactions in one batch.
class BatchKeys {
 public:
  /// Adds the keys of `transaction`, unless it conflicts with the batch.
  bool try_add_transaction(const CatalogTransaction& transaction) {
    const auto is_written = [&](const auto& item) { return written_keys_.contains(item.key); };
    const auto is_read = [&](const auto& item) { return read_keys_.contains(item.key); };
    if (std::ranges::any_of(transaction.conditions, is_written) ||
        std::ranges::any_of(transaction.writes, is_written) ||
        std::ranges::any_of(transaction.writes, is_read)) {
      return false;
    }
    for (const auto& condition : transaction.conditions) read_keys_.insert(condition.key);
    for (const auto& write : transaction.writes) written_keys_.insert(write.key);
    return true;
  }

 private:
  std::unordered_set<std::string_view> read_keys_;
  std::unordered_set<std::string_view> written_keys_;
};

void record_error(const std::vector<PendingRequestPtr>& batch, const std::string& error) {
  for (const PendingRequestPtr& request : batch) request->last_error = error;
}

/// `entries` are those of the conditions of all requests, in order.
void complete_evaluation(const std::vector<PendingRequestPtr>& batch,
                         std::vector<CatalogEntry> entries, Revision revision) {
  auto entry = entries.begin();
  for (const PendingRequestPtr& request : batch) {
    CatalogResult result{.revision = revision, .is_committed = true};
    for (const auto& condition : request->transaction.conditions) {
      result.is_committed &= entry->revision == condition.revision;
      result.entries.push_back(std::move(*entry++));
    }
    if (result.is_committed) result.entries.clear();
    request->complete(result);
  }
}

}  // namespace

TransactionBatcher::TransactionBatcher(EtcdRoute& route, const std::string& lane_prefix,
                                       uint64_t first_request_id)
    : route_(route), next_request_id_(first_request_id) {
  for (size_t index = 0; index < lanes_.size(); ++index)
    lanes_[index].key = lane_prefix + std::to_string(index);
}

void TransactionBatcher::add_request(PendingRequestPtr request) {
  RequestQueue& queue = request->transaction.writes.empty() ? read_queue_ : write_queue_;
  queue.push_back(std::move(request));
}

void TransactionBatcher::send_batches() {
  discard_completed_requests(read_queue_);
  discard_completed_requests(write_queue_);
  if (!route_.is_usable) return;
  while (read_batch_count_ < kMaxReadBatchCount && !read_queue_.empty()) send_read_batch();
  for (WriteLane& lane : lanes_) {
    if (!lane.is_busy) send_write_batch(lane);
  }
}

bool TransactionBatcher::should_await_quorum(const PendingRequest& request) const {
  return request.was_write_refused && !route_.has_quorum &&
         request.deadline - Clock::now() < kRefusalTimeout;
}

TransactionBatcher::Batch TransactionBatcher::take_batch(RequestQueue& queue) const {
  Batch batch;
  Batch conflicts;
  BatchKeys keys;
  size_t byte_count = 0;
  while (!queue.empty() && byte_count < kBatchBytes &&
         std::max(batch.size(), conflicts.size()) < kMaxBatchRequestCount) {
    PendingRequestPtr request = std::move(queue.front());
    queue.pop_front();
    if (request->is_complete()) continue;
    const bool is_added =
        !should_await_quorum(*request) && keys.try_add_transaction(request->transaction);
    if (is_added) byte_count += measure_transaction(request->transaction);
    (is_added ? batch : conflicts).push_back(std::move(request));
  }
  return_batch(conflicts, queue);
  return batch;
}

void TransactionBatcher::return_batch(Batch& batch, RequestQueue& queue) {
  for (const PendingRequestPtr& request : batch) request->may_have_applied = false;
  queue.insert(queue.begin(), batch.begin(), batch.end());
  batch.clear();
}

void TransactionBatcher::send_read_batch() {
  const auto batch = std::make_shared<Batch>(take_batch(read_queue_));
  if (batch->empty()) return;
  ++read_batch_count_;
  // Each barrier of the batch has returned, so the latest revision was current during every read.
  const Revision revision =
      std::ranges::max(*batch, {}, &PendingRequest::read_revision)->read_revision;
  evaluate_conditions(*batch, revision, revision, [this, batch] {
    --read_batch_count_;
    return_batch(*batch, read_queue_);
  });
}

void TransactionBatcher::evaluate_conditions(const Batch& batch, Revision read_revision,
                                             Revision result_revision,
                                             std::function<void()> on_end) {
  // etcd logs any transaction with a nested one, so the reads are not nested.
  CatalogTransaction combined;
  for (const PendingRequestPtr& request : batch)
    std::ranges::copy(request->transaction.conditions, std::back_inserter(combined.conditions));
  const Bytes body = encode_condition_reads(TxnRequest::kSuccess, combined, read_revision);
  auto on_response = [this, batch, result_revision, combined = std::move(combined),
                      on_end = std::move(on_end)](const EtcdResponse& response) {
    record_error(batch, route_.decode_response(response, [&] {
      complete_evaluation(batch, decode_condition_reads(combined, response.body), result_revision);
    }));
    on_end();
    send_batches();
  };
  route_.client.send_request("KV/Txn", body, kAttemptTimeout, std::move(on_response));
}

void TransactionBatcher::send_write_batch(WriteLane& lane) {
  const bool is_first_attempt = std::ranges::all_of(lane.batch, &PendingRequest::is_complete);
  if (is_first_attempt) {
    lane.batch = take_batch(write_queue_);
    lane.request_id = encode_fields(next_request_id_++);
    lane.is_applied = false;
  }
  if (lane.batch.empty()) return;
  lane.is_busy = true;
  if (lane.is_applied)
    return evaluate_conditions(lane.batch, lane.revision - 1, lane.revision,
                               [&lane] { lane.is_busy = false; });

  const CatalogTransaction fence{{{lane.key, lane.revision}}, {{lane.key, lane.request_id}}};
  Bytes body = encode_transaction(fence) + encode_condition_reads(TxnRequest::kFailure, fence);
  for (const PendingRequestPtr& request : lane.batch) {
    request->may_have_applied = true;
    body += encode_operation(TxnRequest::kSuccess, rpc::Operation::kTxn,
                             encode_transaction(request->transaction));
  }
  auto on_response = [this, &lane, fence, is_first_attempt](const EtcdResponse& response) {
    lane.is_busy = false;
    const std::string error = route_.decode_response(
        response, [&] { handle_write_response(lane, fence, response.body); });
    record_error(lane.batch, error);
    if (response.was_refused && is_first_attempt) {
      for (const PendingRequestPtr& request : lane.batch) request->was_write_refused = true;
      return_batch(lane.batch, write_queue_);
    }
    send_batches();
  };
  route_.client.send_request("KV/Txn", body, kAttemptTimeout, std::move(on_response));
}

void TransactionBatcher::handle_write_response(WriteLane& lane, const CatalogTransaction& fence,
                                               ProtobufMessage response) {
  if (response.get_integer(TxnResponse::kSucceeded) == 0) {
    const CatalogEntry entry = decode_condition_reads(fence, response).front();
    lane.revision = entry.revision;
    lane.is_applied = entry.value == lane.request_id;
    if (!lane.is_applied) return_batch(lane.batch, write_queue_);
    return;
  }
  lane.revision = read_response_revision(response);
  lane.is_applied = true;
  const auto responses = response.list_messages(TxnResponse::kResponses);
  if (responses.size() <= lane.batch.size()) throw DecodeError("too few responses");
  // The writes of the fence come first. There are two if its key is sampled.
  const auto nested_responses = std::span(responses).last(lane.batch.size());
  for (size_t index = 0; index < lane.batch.size(); ++index) {
    const ProtobufMessage nested = nested_responses[index].get_message(rpc::Operation::kTxn);
    if (nested.get_integer(TxnResponse::kSucceeded) != 0)
      lane.batch[index]->complete({.revision = lane.revision, .is_committed = true});
  }
  // Conditions rarely fail, so send_write_batch reads their entries separately.
  std::erase_if(lane.batch, std::mem_fn(&PendingRequest::is_complete));
}

}  // namespace alate
