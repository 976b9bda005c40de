#include "node/task_reads.h"

#include <algorithm>

namespace alate {

void append_read_trailer(Bytes& result, const TaskReads& reads) {
  const size_t value_size = result.size();
  ByteWriter writer(result);
  for (const auto& [cell_hash, version] : reads) {
    writer.write_fixed(cell_hash);
    writer.write_varint(version);
  }
  writer.write_fixed<uint32_t>(result.size() - value_size);
}

ByteView parse_read_trailer(ByteView result, TaskReads& reads) {
  const auto take_suffix = [&](size_t size) {
    if (size > result.size()) throw_decode_error("the read trailer of a task result is truncated");
    const ByteReader reader(result.substr(result.size() - size));
    result.remove_suffix(size);
    return reader;
  };
  ByteReader reader = take_suffix(take_suffix(sizeof(uint32_t)).read_fixed<uint32_t>());
  while (!reader.is_at_end()) {
    int64_t& version = reads.try_emplace(reader.read_fixed<uint64_t>(), INT64_MAX).first->second;
    version = std::min(version, static_cast<int64_t>(reader.read_varint()));
  }
  return result;
}

}  // namespace alate
