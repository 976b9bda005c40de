#include "cluster/tasks/job_record.h"

#include <utility>

#include "cluster/wire_format.h"

namespace alate {

Bytes JobRecord::encode(size_t log_offset) const {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(name);
  binding.write(writer);
  writer.write_bytes(context);
  writer.write_byte(is_idempotent);
  writer.write_fixed(state);
  writer.write_fixed(runner);
  writer.write_varint(run_number);
  write_fixed_list(writer, arbiters);
  writer.write_fixed(progress);
  writer.write_bytes(ByteView(log).substr(log_offset));
  return bytes;
}

JobRecord JobRecord::read(ByteReader& reader, Payload value) {
  return {.name = std::string(reader.read_bytes()),
          .binding = NameBinding::read(reader),
          .context = Bytes(reader.read_bytes()),
          .is_idempotent = reader.read_byte() != 0,
          .state = read_enum(reader, JobState::kReturned),
          .runner = reader.read_fixed<NodeId>(),
          .run_number = reader.read_varint(),
          .arbiters = read_fixed_list<NodeId>(reader),
          .progress = reader.read_fixed<TaskCounts>(),
          .log = Bytes(reader.read_bytes()),
          .value = std::move(value)};
}

Bytes encode_job_update(const JobRecord& record, NodeId partner, size_t log_offset,
                        bool is_refusable) {
  Bytes fields = record.encode(log_offset);
  ByteWriter writer(fields);
  writer.write_fixed(partner);
  writer.write_varint(log_offset);
  writer.write_byte(is_refusable);
  return fields;
}

}  // namespace alate
