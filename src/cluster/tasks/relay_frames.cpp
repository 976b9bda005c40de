#include "cluster/tasks/relay_frames.h"

#include <algorithm>
#include <utility>

#include "cluster/storage/failure_encoding.h"
#include "cluster/tasks/async_call.h"
#include "cluster/transfer/transfer.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

enum RangeFlag : uint8_t {
  kNeedsStartReport = 1,
  kHasExecutor = 2,
  kHasEarlierAttempt = 4,
  kMayFetchDataset = 8,
};

enum ElementFlag : uint8_t {
  kChangesDataset = 1,
  kHasDatasetHash = 2,
  kHasLargeArgument = 4,
  kChangesDependencies = 8,
};

constexpr size_t kMinLargeArgumentSize = 256;
constexpr uint64_t kMaxQueueMicroseconds = uint64_t{1} << 48;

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
  writer.write_raw(encode_fields(batch.group, batch.first_hop, batch.lineage, batch.code_key,
                                 batch.submit_time, batch.is_pinned, batch.is_permitted,
                                 batch.is_sum, batch.ends_with_caller, batch.is_idempotent,
                                 batch.is_coalesced));
  writer.write_bytes(batch.context);
  transfer.write_payload(writer, destination, batch.procedure);
}

std::shared_ptr<AttemptBatch> read_attempt_batch(ByteReader& reader, Transfer& transfer,
                                                 NodeId source) {
  return std::make_shared<AttemptBatch>(
      AttemptBatch{.group = reader.read_fixed<GlobalId>(),
                   .first_hop = reader.read_fixed<NodeId>(),
                   .lineage = reader.read_fixed<uint64_t>(),
                   .code_key = reader.read_fixed<uint64_t>(),
                   .submit_time = reader.read_fixed<Duration>(),
                   .is_pinned = reader.read_byte() != 0,
                   .is_permitted = reader.read_byte() != 0,
                   .is_sum = reader.read_byte() != 0,
                   .ends_with_caller = reader.read_byte() != 0,
                   .is_idempotent = reader.read_byte() != 0,
                   .is_coalesced = reader.read_byte() != 0,
                   .context = Bytes(reader.read_bytes()),
                   .procedure = transfer.read_payload(reader, source)});
}

void RangeCodec::write_range(ByteWriter& writer, const AttemptRange& range) {
  writer.write_byte((range.needs_start_report ? kNeedsStartReport : 0) |
                    (range.executor != kNoNode ? kHasExecutor : 0) |
                    (range.number > 1 ? kHasEarlierAttempt : 0) |
                    (range.may_fetch_dataset ? kMayFetchDataset : 0));
  if (range.executor != kNoNode) writer.write_fixed(range.executor);
  if (range.number > 1) {
    writer.write_varint(range.number);
    writer.write_raw(encode_fields(range.avoided_node, range.hedge_reason));
  }
  writer.write_varint(range.queue_time / std::chrono::microseconds(1));
  writer.write_varint(range.elements.size());
  const RangeElement origin{range.batch->group.serial - 1};
  for (const RangeElement* previous = &origin; const RangeElement& element : range.elements)
    write_element(writer, element, *std::exchange(previous, &element));
}

AttemptRange RangeCodec::read_range(ByteReader& reader,
                                    const std::shared_ptr<AttemptBatch>& batch) {
  const uint8_t flags = reader.read_byte();
  AttemptRange range{{.batch = batch,
                      .number = 1,
                      .needs_start_report = (flags & kNeedsStartReport) != 0,
                      .may_fetch_dataset = (flags & kMayFetchDataset) != 0}};
  if ((flags & kHasExecutor) != 0) range.executor = reader.read_fixed<NodeId>();
  if ((flags & kHasEarlierAttempt) != 0) {
    range.number = static_cast<uint32_t>(reader.read_varint());
    range.avoided_node = reader.read_fixed<NodeId>();
    range.hedge_reason = read_enum(reader, HedgeReason::kStraggler);
  }
  range.queue_time =
      std::chrono::microseconds(std::min(reader.read_varint(), kMaxQueueMicroseconds));
  const size_t element_count = reader.read_count();
  if (element_count == 0 || element_count > AttemptRange::kMaxSize)
    throw DecodeError("a range of attempts is empty or exceeds AttemptRange::kMaxSize");
  range.elements.reserve(element_count);
  const RangeElement origin{batch->group.serial - 1};
  for (const RangeElement* previous = &origin; range.elements.size() < element_count;)
    previous = &range.elements.emplace_back(read_element(reader, *batch, *previous));
  return range;
}

void RangeCodec::write_element(ByteWriter& writer, const RangeElement& element,
                               const RangeElement& previous) {
  const Bytes& argument = element.argument.bytes;
  const TaskDataset* dataset = element.dataset;
  const bool changes_dataset = dataset != previous.dataset;
  const uint8_t flags =
      (changes_dataset ? kChangesDataset : 0) |
      (changes_dataset && dataset != nullptr && dataset->hash ? kHasDatasetHash : 0) |
      (argument.size() >= kMinLargeArgumentSize ? kHasLargeArgument : 0) |
      (have_same_dependencies(element.argument, previous.argument) ? 0 : kChangesDependencies);
  writer.write_byte(flags);
  writer.write_varint(element.serial - previous.serial);
  const ByteView name = dataset != nullptr ? dataset->name : ByteView();
  if (changes_dataset) write_difference(writer, name, previous_name_);
  if ((flags & kHasDatasetHash) != 0) writer.write_fixed(*dataset->hash);
  if ((flags & kHasLargeArgument) != 0) {
    write_difference(writer, argument, datasets_[std::string(name)].previous_argument);
  } else {
    writer.write_bytes(argument);
  }
  if ((flags & kChangesDependencies) != 0)
    transfer_->write_dependencies(writer, peer_, element.argument.dependencies);
  argument_size_ += argument.size();
}

RangeElement RangeCodec::read_element(ByteReader& reader, AttemptBatch& batch,
                                      const RangeElement& previous) {
  if (argument_size_ > 2 * kMaxArgumentSize + (1 << 20))
    throw DecodeError("the arguments of a frame are too large");
  const uint8_t flags = reader.read_byte();
  RangeElement element{previous.serial + reader.read_varint(), previous.dataset};
  if (element.serial <= previous.serial) throw DecodeError("the serials of a range must ascend");
  if ((flags & kChangesDataset) != 0) {
    const std::string& name = read_difference(reader, previous_name_);
    std::optional<ContentHash> hash;
    if ((flags & kHasDatasetHash) != 0) hash = reader.read_fixed<ContentHash>();
    const TaskDataset*& dataset = datasets_[name].dataset;
    if (!name.empty() && (dataset == nullptr || dataset->hash != hash))
      dataset = batch.add_dataset({name, hash});
    element.dataset = dataset;
  }
  if ((flags & kHasLargeArgument) != 0) {
    const std::string name = element.dataset != nullptr ? element.dataset->name : "";
    element.argument.bytes = read_difference(reader, datasets_[name].previous_argument);
  } else {
    element.argument.bytes = reader.read_bytes();
  }
  element.argument.dependencies = (flags & kChangesDependencies) != 0
                                      ? transfer_->read_dependencies(reader, peer_)
                                      : previous.argument.dependencies;
  if (batch.is_coalesced) check_async_call(element.argument.bytes);
  argument_size_ += element.argument.bytes.size();
  return element;
}

void AttemptReport::write(ByteWriter& writer) const {
  writer.write_fixed(kind);
  if (kind >= ResultKind::kAbandoned) writer.write_fixed(node);
  ids.write(writer);
  writer.write_varint(values.size());
  for (const Bytes& value : values) writer.write_bytes(value);
  if (kind < ResultKind::kAbandoned) times.write(writer);
  if (failure) writer.write_raw(encode_completion(failure));
}

AttemptReport AttemptReport::read(ByteReader& reader) {
  AttemptReport report{.kind = read_enum(reader, ResultKind::kRecovered)};
  if (report.kind >= ResultKind::kAbandoned) report.node = reader.read_fixed<NodeId>();
  report.ids = AttemptSet::read(reader);
  report.values.resize(reader.read_count());
  for (Bytes& value : report.values) value = reader.read_bytes();
  const bool has_result = report.kind < ResultKind::kAbandoned;
  const size_t value_count =
      has_result ? report.ids.get_size() : size_t{report.kind == ResultKind::kMisplaced};
  if (report.values.size() != value_count && (!report.is_partial_sum() || report.values.empty()))
    throw DecodeError("the number of values in a report does not match its kind and attempts");
  if (has_result) report.times = TaskTimes::read(reader);
  if (report.kind != ResultKind::kUnplaced) return report;
  report.failure = read_completion(reader);
  if (!report.failure) throw DecodeError("the report of an unplaced attempt has no failure");
  return report;
}

}  // namespace alate
