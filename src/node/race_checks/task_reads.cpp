#include "node/race_checks/task_reads.h"

#include <algorithm>

#include "base/trailer.h"

namespace alate {

void append_read_trailer(Bytes& result, const TaskReads& reads) {
  Bytes trailer;
  ByteWriter writer(trailer);
  for (const auto& [cell_hash, version] : reads) {
    writer.write_fixed(cell_hash);
    writer.write_varint(version);
  }
  append_trailer(result, trailer);
}

ByteView parse_read_trailer(ByteView result, TaskReads& reads) {
  ByteReader reader(remove_trailer(result));
  while (!reader.is_at_end()) {
    int64_t& version = reads.try_emplace(reader.read_fixed<uint64_t>(), INT64_MAX).first->second;
    version = std::min(version, static_cast<int64_t>(reader.read_varint()));
  }
  return result;
}

}  // namespace alate
