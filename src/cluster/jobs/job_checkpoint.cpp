#include "cluster/jobs/job_checkpoint.h"

#include <span>
#include <utility>

#include "cluster/frame_codec.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

/// Appends the dependencies of `part` to those of `whole`, and refers to them by their counts.
void append_payload(Payload& whole, const Payload& part) {
  const auto& [blobs, references, is_refused] = part.dependencies;
  ByteWriter writer(whole.bytes);
  writer.write_bytes(part.bytes);
  writer.write_varint(blobs.size());
  writer.write_varint(references.size());
  Dependencies& table = whole.dependencies;
  table.blobs.insert(table.blobs.end(), blobs.begin(), blobs.end());
  table.references.insert(table.references.end(), references.begin(), references.end());
}

/// Reads a payload that append_payload() has built. Throws DecodeError.
class PayloadReader : public ByteReader {
 public:
  explicit PayloadReader(const Payload& whole)
      : ByteReader(whole.bytes),
        blobs_(whole.dependencies.blobs),
        references_(whole.dependencies.references) {}

  Payload read_payload() {
    return {Bytes(read_bytes()), {take_entries(blobs_), take_entries(references_)}};
  }

 private:
  template <typename Pointer>
  std::vector<Pointer> take_entries(std::span<const Pointer>& entries) {
    const uint64_t count = read_varint();
    if (count > entries.size()) throw DecodeError("a checkpoint has too few dependencies");
    const auto taken = std::exchange(entries, entries.subspan(count)).first(count);
    return {taken.begin(), taken.end()};
  }

  std::span<const BlobPtr> blobs_;
  std::span<const BoundReference> references_;
};

/// Returns the index after the last one.
size_t visit_tasks(const Payload& encoding, uint64_t task_count, const auto& visit) {
  size_t index = 0;
  for (PayloadReader reader(encoding); !reader.is_at_end(); ++index) {
    const uint64_t skipped_count = reader.read_varint();
    if (skipped_count >= task_count - index)
      throw DecodeError("a task index in a checkpoint is out of range");
    index += skipped_count;
    visit(FinishedTask{index, reader.read_payload()});
  }
  return index;
}

}  // namespace

FinishedTaskList::FinishedTaskList(Payload encoding, uint64_t task_count)
    : encoding_(std::move(encoding)),
      next_index_(visit_tasks(encoding_, task_count, [](const FinishedTask& /*task*/) {})) {}

void FinishedTaskList::append_result(size_t index, const Payload& result) {
  ByteWriter(encoding_.bytes).write_varint(index - std::exchange(next_index_, index + 1));
  append_payload(encoding_, result);
}

std::vector<FinishedTask> FinishedTaskList::list_tasks() const {
  std::vector<FinishedTask> tasks;
  visit_tasks(encoding_, next_index_, [&](FinishedTask task) { tasks.push_back(std::move(task)); });
  return tasks;
}

Payload JobCheckpoint::encode() const {
  Payload payload;
  append_payload(payload, process);
  ByteWriter writer(payload.bytes);
  writer.write_bytes(log);
  writer.write_byte(is_log_closed);
  writer.write_bytes(log_writers);
  writer.write_varint(earlier_progress.total);
  writer.write_varint(earlier_progress.completed);
  writer.write_byte(has_lost_process);
  writer.write_varint(task_count);
  append_payload(payload, finished_tasks.get_encoding());
  for (const GlobalId pid : remote_processes) write_field(writer, pid);
  return payload;
}

JobCheckpoint JobCheckpoint::decode(const Payload& payload) {
  PayloadReader reader(payload);
  JobCheckpoint checkpoint{
      .process = reader.read_payload(),
      .log = Bytes(reader.read_bytes()),
      .is_log_closed = reader.read_byte() != 0,
      .log_writers = Bytes(reader.read_bytes()),
      .earlier_progress = {.total = reader.read_varint(), .completed = reader.read_varint()},
      .has_lost_process = reader.read_byte() != 0,
      .task_count = reader.read_varint()};
  checkpoint.finished_tasks = FinishedTaskList(reader.read_payload(), checkpoint.task_count);
  checkpoint.remote_processes = TrailingList<GlobalId>::read(reader);
  return checkpoint;
}

}  // namespace alate
