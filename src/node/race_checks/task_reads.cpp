#include "node/race_checks/task_reads.h"

#include <algorithm>
#include <ranges>

#include "base/trailer.h"

namespace alate {

/// The index has the uint32_t offset in the trailer of every so many reads, except the first.
constexpr size_t kIndexStride = 16;

void append_read_trailer(Bytes& result, const TaskReads& reads, bool is_indexed) {
  Bytes trailer;
  ByteWriter writer(trailer);
  for (size_t count = 0; const auto& [cell_hash, version] : reads) {
    writer.write_fixed(cell_hash);
    writer.write_varint(version);
    if (is_indexed && ++count % kIndexStride == 0 && count < reads.size())
      ByteWriter(result).write_fixed<uint32_t>(trailer.size());
  }
  append_trailer(result, trailer);
}

ByteView parse_read_trailer(ByteView result, TaskReads& reads, CellFilter filter) {
  const ByteView trailer = remove_trailer(result);
  const auto seek_read = [&](size_t index) {
    ByteReader reader(trailer);
    if (index > 0) reader.read_raw(ByteReader(result.substr(4 * index - 4)).read_fixed<uint32_t>());
    return reader;
  };
  const auto indexes = std::views::iota(size_t{1}, 1 + (filter ? result.size() / 4 : 0));
  const auto end = std::ranges::partition_point(
      indexes, [&](size_t index) { return seek_read(index).read_fixed<uint64_t>() <= filter; });
  for (ByteReader reader = seek_read(end - indexes.begin()); !reader.is_at_end();) {
    const auto cell_hash = reader.read_fixed<uint64_t>();
    const auto version = static_cast<int64_t>(reader.read_varint());
    if (cell_hash > filter.value_or(cell_hash)) break;
    if (cell_hash < filter.value_or(cell_hash)) continue;
    int64_t& oldest_version = reads.try_emplace(reads.end(), cell_hash, version)->second;
    oldest_version = std::min(oldest_version, version);
  }
  return result;
}

}  // namespace alate
