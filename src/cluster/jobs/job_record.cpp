#include "cluster/jobs/job_record.h"

#include <algorithm>
#include <utility>

#include "cluster/wire_format.h"

namespace alate {
namespace {

constexpr uint8_t kFormatVersion = 1;

std::optional<Bytes> read_optional_bytes(ByteReader& reader) {
  return reader.read_byte() != 0 ? std::optional(Bytes(reader.read_bytes())) : std::nullopt;
}

uint64_t read_trailing_varint(ByteReader& reader) {
  return reader.is_at_end() ? 0 : reader.read_varint();
}

Bytes read_trailing_bytes(ByteReader& reader) {
  return reader.is_at_end() ? Bytes() : Bytes(reader.read_bytes());
}

}  // namespace

std::string_view get_job_state_name(JobState state) {
  if (state == JobState::kRunning) return "running";
  if (state == JobState::kReturned) return "done";
  return state == JobState::kCancelled ? "cancelled" : "failed";
}

Bytes JobRecord::encode() const {
  Bytes bytes = encode_fields(kFormatVersion);
  ByteWriter writer(bytes);
  writer.write_bytes(name);
  writer.write_bytes(user);
  writer.write_raw(encode_fields(submission_id, is_idempotent, state));
  writer.write_varint(run_number);
  writer.write_fixed(run.node);
  writer.write_varint(run.serial);
  writer.write_bytes(runner_name);
  writer.write_byte(is_claimed);
  writer.write_varint(progress.total);
  writer.write_varint(progress.completed);
  writer.write_bytes(failure);
  for (const std::optional<Bytes>* content : {&inline_value, &inline_log}) {
    writer.write_byte(content->has_value());
    if (*content) writer.write_bytes(**content);
  }
  const bool has_checkpoint_fields = checkpoint_number != 0 || resume_count != 0 ||
                                     !checkpoint_obstacle.empty() || outage_retry_count != 0;
  const bool has_trace_field = !trace.empty() || has_checkpoint_fields;
  if (retry_count == 0 && submit_time == JobTime() && end_time == JobTime() && !has_trace_field)
    return bytes;
  writer.write_varint(retry_count);
  writer.write_varint(submit_time.count());
  writer.write_varint(end_time.count());
  if (has_trace_field) writer.write_bytes(trace);
  if (!has_checkpoint_fields) return bytes;
  writer.write_varint(resume_count);
  writer.write_varint(checkpoint_number);
  writer.write_varint(checkpoint_version);
  writer.write_bytes(checkpoint_obstacle);
  writer.write_varint(checkpoint_time.count());
  if (outage_retry_count == 0 && checkpoint_memory_size == 0) return bytes;
  writer.write_varint(outage_retry_count);
  writer.write_varint(checkpoint_memory_size);
  return bytes;
}

JobRecord JobRecord::decode(ByteView bytes) {
  ByteReader reader(bytes);
  if (reader.read_byte() != kFormatVersion) throw DecodeError("a job record has a later format");
  return {.name = std::string(reader.read_bytes()),
          .user = std::string(reader.read_bytes()),
          .submission_id = reader.read_fixed<decltype(submission_id)>(),
          .is_idempotent = reader.read_byte() != 0,
          .state = read_enum(reader, JobState::kDropped),
          .run_number = reader.read_varint(),
          .run = {reader.read_fixed<NodeId>(), reader.read_varint()},
          .runner_name = std::string(reader.read_bytes()),
          .is_claimed = reader.read_byte() != 0,
          .progress = {.total = reader.read_varint(), .completed = reader.read_varint()},
          .failure = std::string(reader.read_bytes()),
          .inline_value = read_optional_bytes(reader),
          .inline_log = read_optional_bytes(reader),
          .retry_count = read_trailing_varint(reader),
          .submit_time = JobTime(read_trailing_varint(reader)),
          .end_time = JobTime(read_trailing_varint(reader)),
          .trace = read_trailing_bytes(reader),
          .resume_count = read_trailing_varint(reader),
          .checkpoint_number = read_trailing_varint(reader),
          .checkpoint_version = read_trailing_varint(reader),
          .checkpoint_obstacle = read_trailing_bytes(reader),
          .checkpoint_time = JobTime(read_trailing_varint(reader)),
          .outage_retry_count = read_trailing_varint(reader),
          .checkpoint_memory_size = read_trailing_varint(reader)};
}

JobRecord make_ended_record(JobRecord record, JobState state, JobTime now, std::string failure) {
  record.end_time = std::max(now, record.submit_time);
  record.state = state;
  record.failure = std::move(failure);
  record.inline_value = record.inline_log = Bytes();
  return record;
}

}  // namespace alate
