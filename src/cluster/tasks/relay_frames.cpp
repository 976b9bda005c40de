#include "cluster/tasks/relay_frames.h"

#include <algorithm>
#include <utility>

#include "cluster/storage/failure_encoding.h"
#include "cluster/transfer/transfer.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

/// The bits of a request's flag byte.
enum RequestFlag : uint8_t {
  kNeedsStartReport = 1,
  kHasDatasetHash = 2,
  kHasExecutor = 4,
  kHasEarlierAttempt = 8,
  kHasLargeArgument = 16,
  kMayFetchDataset = 32,
};

constexpr size_t kMinLargeArgumentSize = 256;

/// Omits the prefix and suffix that `bytes` shares with `previous`, and assigns it to that.
void write_difference(ByteWriter& writer, ByteView bytes, Bytes& previous) {
  const size_t prefix_size = std::ranges::mismatch(bytes, previous).in1 - bytes.begin();
  const ByteView rest = bytes.substr(prefix_size);
  const ByteView previous_rest = ByteView(previous).substr(prefix_size);
  const size_t suffix_size =
      std::mismatch(rest.rbegin(), rest.rend(), previous_rest.rbegin(), previous_rest.rend())
          .first -
      rest.rbegin();
  writer.write_varint(prefix_size);
  writer.write_varint(suffix_size);
  writer.write_bytes(rest.substr(0, rest.size() - suffix_size));
  previous = bytes;
}

const Bytes& read_difference(ByteReader& reader, Bytes& previous) {
  const size_t prefix_size = reader.read_varint();
  const size_t suffix_size = reader.read_varint();
  if (prefix_size > previous.size() || suffix_size > previous.size() - prefix_size)
    throw DecodeError("a difference refers to more bytes than the previous value has");
  return previous.replace(prefix_size, previous.size() - prefix_size - suffix_size,
                          reader.read_bytes());
}

}  // namespace

void write_service(ByteWriter& writer, Duration service) {
  writer.write_fixed<uint32_t>(std::max<int64_t>(service / std::chrono::milliseconds(1), 0));
}

Duration read_service(ByteReader& reader) {
  return std::chrono::milliseconds(reader.read_fixed<uint32_t>());
}

void write_attempt_batch(ByteWriter& writer, Transfer& transfer, NodeId destination,
                         const AttemptBatch& batch) {
  writer.write_raw(encode_fields(batch.group, batch.first_hop, batch.lineage, batch.is_pinned,
                                 batch.is_permitted, batch.is_sum, batch.ends_with_caller,
                                 batch.is_idempotent));
  writer.write_bytes(batch.context);
  transfer.write_payload(writer, destination, batch.procedure);
}

std::shared_ptr<AttemptBatch> read_attempt_batch(ByteReader& reader, Transfer& transfer,
                                                 NodeId source) {
  return std::make_shared<AttemptBatch>(
      AttemptBatch{.group = reader.read_fixed<GlobalId>(),
                   .first_hop = reader.read_fixed<NodeId>(),
                   .lineage = reader.read_fixed<uint64_t>(),
                   .is_pinned = reader.read_byte() != 0,
                   .is_permitted = reader.read_byte() != 0,
                   .is_sum = reader.read_byte() != 0,
                   .ends_with_caller = reader.read_byte() != 0,
                   .is_idempotent = reader.read_byte() != 0,
                   .context = Bytes(reader.read_bytes()),
                   .procedure = transfer.read_payload(reader, source)});
}

void RequestCodec::write_request(ByteWriter& writer, const AttemptRequest& request) {
  const Bytes& argument = request.argument.bytes;
  const uint8_t flags = (request.needs_start_report ? kNeedsStartReport : 0) |
                        (request.may_fetch_dataset ? kMayFetchDataset : 0) |
                        (request.dataset_hash ? kHasDatasetHash : 0) |
                        (request.executor != kNoNode ? kHasExecutor : 0) |
                        (request.id.number > 1 ? kHasEarlierAttempt : 0) |
                        (argument.size() >= kMinLargeArgumentSize ? kHasLargeArgument : 0);
  write_attempt_id(writer, request.id);
  writer.write_byte(flags);
  if (request.dataset_hash) writer.write_fixed(*request.dataset_hash);
  if ((flags & kHasExecutor) != 0) writer.write_fixed(request.executor);
  if ((flags & kHasEarlierAttempt) != 0)
    writer.write_raw(encode_fields(request.avoided_node, request.hedge_reason));

  write_difference(writer, request.dataset_name, previous_name_);
  if ((flags & kHasLargeArgument) != 0) {
    write_difference(writer, argument, previous_arguments_[request.dataset_name]);
  } else {
    writer.write_bytes(argument);
  }
  transfer_->write_dependencies(writer, peer_, request.argument.dependencies);
  argument_size_ += argument.size();
}

AttemptRequest RequestCodec::read_request(ByteReader& reader, std::shared_ptr<AttemptBatch> batch) {
  if (is_frame_full()) throw DecodeError("the arguments of a frame are too large");
  AttemptRequest request{read_attempt_id(reader, batch->group.node), std::move(batch)};
  const uint8_t flags = reader.read_byte();
  request.needs_start_report = (flags & kNeedsStartReport) != 0;
  request.may_fetch_dataset = (flags & kMayFetchDataset) != 0;
  if ((flags & kHasDatasetHash) != 0) request.dataset_hash = reader.read_fixed<ContentHash>();
  if ((flags & kHasExecutor) != 0) request.executor = reader.read_fixed<NodeId>();
  if ((flags & kHasEarlierAttempt) != 0) {
    request.avoided_node = reader.read_fixed<NodeId>();
    request.hedge_reason = read_enum(reader, HedgeReason::kStraggler);
  }

  request.dataset_name = read_difference(reader, previous_name_);
  request.argument = {(flags & kHasLargeArgument) != 0
                          ? read_difference(reader, previous_arguments_[request.dataset_name])
                          : Bytes(reader.read_bytes()),
                      transfer_->read_dependencies(reader, peer_)};
  argument_size_ += request.argument.bytes.size();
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
