#include "cluster/tasks/relay_frames.h"

#include <algorithm>
#include <utility>

#include "cluster/storage/failure_encoding.h"
#include "cluster/transfer/transfer.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

/// The bits of a request's flag byte. All but the first announce a field.
enum RequestFlag : uint8_t {
  kNeedsStartReport = 1,
  kHasDatasetHash = 2,
  kHasExecutor = 4,
  kHasEarlierAttempt = 8,
};

}  // namespace

void write_attempt_batch(ByteWriter& writer, Transfer& transfer, NodeId destination,
                         const AttemptBatch& batch) {
  writer.write_raw(
      encode_fields(batch.group, batch.lineage, batch.is_pinned, batch.is_permitted, batch.is_sum));
  writer.write_bytes(batch.context);
  transfer.write_payload(writer, destination, batch.procedure);
}

std::shared_ptr<AttemptBatch> read_attempt_batch(ByteReader& reader, Transfer& transfer,
                                                 NodeId source) {
  return std::make_shared<AttemptBatch>(
      AttemptBatch{.group = reader.read_fixed<GlobalId>(),
                   .lineage = reader.read_fixed<uint64_t>(),
                   .is_pinned = reader.read_byte() != 0,
                   .is_permitted = reader.read_byte() != 0,
                   .is_sum = reader.read_byte() != 0,
                   .context = Bytes(reader.read_bytes()),
                   .procedure = transfer.read_payload(reader, source)});
}

void write_attempt_request(ByteWriter& writer, Transfer& transfer, NodeId destination,
                           const AttemptRequest& request, std::string& previous_name) {
  const uint8_t flags = (request.needs_start_report ? kNeedsStartReport : 0) |
                        (request.dataset_hash ? kHasDatasetHash : 0) |
                        (request.executor != kNoNode ? kHasExecutor : 0) |
                        (request.id.number > 1 ? kHasEarlierAttempt : 0);
  write_attempt_id(writer, request.id);
  writer.write_byte(flags);
  if (request.dataset_hash) writer.write_fixed(*request.dataset_hash);
  if ((flags & kHasExecutor) != 0) writer.write_fixed(request.executor);
  if ((flags & kHasEarlierAttempt) != 0)
    writer.write_raw(encode_fields(request.avoided_node, request.hedge_reason));

  const std::string& name = request.dataset_name;
  const size_t prefix_size = std::ranges::mismatch(name, previous_name).in1 - name.begin();
  writer.write_varint(prefix_size);
  writer.write_bytes(ByteView(name).substr(prefix_size));
  previous_name = name;
  transfer.write_payload(writer, destination, request.argument);
}

AttemptRequest read_attempt_request(ByteReader& reader, Transfer& transfer, NodeId source,
                                    std::shared_ptr<AttemptBatch> batch,
                                    std::string& previous_name) {
  AttemptRequest request{read_attempt_id(reader, batch->group.node), std::move(batch)};
  const uint8_t flags = reader.read_byte();
  request.needs_start_report = (flags & kNeedsStartReport) != 0;
  if ((flags & kHasDatasetHash) != 0) request.dataset_hash = reader.read_fixed<ContentHash>();
  if ((flags & kHasExecutor) != 0) request.executor = reader.read_fixed<NodeId>();
  if ((flags & kHasEarlierAttempt) != 0) {
    request.avoided_node = reader.read_fixed<NodeId>();
    request.hedge_reason = read_enum(reader, HedgeReason::kStraggler);
  }

  const size_t prefix_size = reader.read_varint();
  if (prefix_size > previous_name.size()) throw DecodeError("a dataset name's prefix is too long");
  previous_name.resize(prefix_size);
  request.dataset_name = previous_name += reader.read_bytes();
  request.argument = transfer.read_payload(reader, source);
  return request;
}

void write_attempt_report(ByteWriter& writer, const AttemptReport& report) {
  writer.write_fixed(report.kind);
  if (report.kind >= ResultKind::kAbandoned) writer.write_fixed(report.node);
  writer.write_varint(report.ids.size());
  for (const AttemptId& id : report.ids) write_attempt_id(writer, id);
  writer.write_bytes(report.value);
  if (report.failure) writer.write_raw(encode_completion(report.failure));
}

AttemptReport read_attempt_report(ByteReader& reader, NodeId caller) {
  AttemptReport report{.kind = read_enum(reader, ResultKind::kRecovered)};
  if (report.kind >= ResultKind::kAbandoned) report.node = reader.read_fixed<NodeId>();
  const size_t id_count = reader.read_count();
  if (id_count == 0 || (id_count > 1 && report.kind != ResultKind::kReturned))
    throw DecodeError("a report must name one attempt, unless it is a partial sum");
  while (report.ids.size() < id_count) report.ids.push_back(read_attempt_id(reader, caller));
  report.value = reader.read_bytes();
  if (report.kind != ResultKind::kUnplaced) return report;
  report.failure = read_completion(reader);
  if (!report.failure) throw DecodeError("the report of an unplaced attempt has no failure");
  return report;
}

}  // namespace alate
