#include "etcd/log_segment.h"

#include <boost/crc.hpp>
#include <fstream>
#include <sstream>

#include "etcd/protobuf.h"

namespace alate {
namespace {

namespace fs = std::filesystem;

// A segment is named SEQUENCE-FIRST_INDEX.wal. It has frames and then zeros. A frame is a 64-bit
// header, a Record message, and padding to a multiple of 8 bytes.
constexpr size_t kFrameAlignment = 8;
constexpr int kPaddingShift = 56;
constexpr uint64_t kPaddingFlag = 0x80;
constexpr size_t kSectorBytes = 512;

// The field numbers of record.proto and raft.proto.
struct Record {
  enum : FieldNumber { kType = 1, kChecksum = 2, kData = 3 };
  enum Type : uint8_t { kEntryType = 2, kStateType = 3, kChecksumType = 4, kSnapshotType = 5 };
};
struct Entry {
  enum : FieldNumber { kTerm = 2, kIndex = 3 };
};
struct HardState {
  enum : FieldNumber { kTerm = 1, kCommit = 3 };
};
struct Snapshot {
  enum : FieldNumber { kTerm = 2 };
};

/// The state of the log after the frames that have been read or written.
struct LogPosition {
  size_t offset = 0;
  uint32_t checksum = 0;  // CRC-32C of the data of all records so far.
  uint64_t entry_index = 0;
  uint64_t entry_term = 0;
  uint64_t commit_index = 0;
  uint64_t term = 0;
};

uint32_t extend_checksum(uint32_t checksum, ByteView data) {
  // Boost takes the initial remainder with its bits in reverse order.
  uint32_t remainder = 0;
  for (int bit = 0; bit < 32; ++bit) remainder = remainder << 1 | (~checksum >> bit & 1);
  boost::crc_optimal<32, 0x1EDC6F41, 0, 0xFFFFFFFF, true, true> crc(remainder);
  crc.process_bytes(data.data(), data.size());
  return crc.checksum();
}

void apply_record(LogPosition& position, ProtobufMessage record) {
  const uint64_t type = record.get_integer(Record::kType);
  const uint64_t checksum = record.get_integer(Record::kChecksum);
  const ProtobufMessage data = record.get_message(Record::kData);
  if (type != Record::kChecksumType && checksum != extend_checksum(position.checksum, data.bytes))
    throw DecodeError("the checksum does not match");
  position.checksum = checksum;
  if (type == Record::kEntryType) {
    position.entry_index = data.get_integer(Entry::kIndex);
    position.entry_term = data.get_integer(Entry::kTerm);
  } else if (type == Record::kStateType) {
    position.term = data.get_integer(HardState::kTerm);
    position.commit_index = data.get_integer(HardState::kCommit);
  } else if (type == Record::kSnapshotType &&
             data.get_integer(Snapshot::kTerm) > position.entry_term) {
    position.entry_index = 0;  // A leader's snapshot has replaced the entries.
  }
}

/// A power loss leaves zeros in the sectors of the last write that it has interrupted.
bool has_unwritten_sector(ByteView segment, size_t start, size_t end) {
  while (start < end) {
    const ByteView part = segment.substr(start, kSectorBytes - start % kSectorBytes);
    if (part.find_first_not_of('\0') == ByteView::npos) return true;
    start += part.size();
  }
  return false;
}

/// Returns false at the end of the log.
bool read_frame(LogPosition& position, ByteView segment) {
  const size_t start = position.offset + sizeof(uint64_t);
  if (start > segment.size()) return false;
  const auto header = ByteReader(segment.substr(position.offset)).read_fixed<uint64_t>();
  const size_t size = header % (uint64_t{1} << kPaddingShift);
  const size_t end = start + size + (header >> kPaddingShift) % kFrameAlignment;
  if (header == 0 || end > segment.size()) return false;
  try {
    apply_record(position, {segment.substr(start, size)});
  } catch (const DecodeError&) {
    if (has_unwritten_sector(segment, start, end)) return false;
    throw;
  }
  position.offset = end;
  return true;
}

Bytes encode_frame(LogPosition& position, Record::Type type, ByteView data) {
  position.checksum = extend_checksum(position.checksum, data);
  const Bytes record = encode_protobuf_field(Record::kType, type) +
                       encode_protobuf_field(Record::kChecksum, position.checksum) +
                       encode_protobuf_field(Record::kData, data);
  const uint64_t padding = -record.size() % kFrameAlignment;
  Bytes frame;
  ByteWriter(frame).write_fixed<uint64_t>(
      record.size() | (padding == 0 ? 0 : kPaddingFlag | padding) << kPaddingShift);
  return frame + record + Bytes(padding, '\0');
}

LogPosition read_segment(const fs::path& path) {
  std::ostringstream content;
  content << std::ifstream(path, std::ios::binary).rdbuf();
  const std::string name = path.stem();
  const uint64_t first_index = std::stoull(name.substr(name.find('-') + 1), nullptr, 16);
  LogPosition position{.entry_index = std::max<uint64_t>(first_index, 1) - 1};
  if (content.view().size() != fs::file_size(path))
    throw std::runtime_error("cannot read " + path.string());
  while (read_frame(position, content.view())) continue;
  return position;
}

}  // namespace

std::optional<uint64_t> commit_log_tail(const std::vector<fs::path>& segments) {
  LogPosition position;
  try {
    for (const fs::path& segment : segments) position = read_segment(segment);
  } catch (const DecodeError&) {
    return std::nullopt;
  }
  if (position.offset == 0) return std::nullopt;
  const fs::path& path = segments.back();
  // With this empty entry, etcd always has one to apply and so reports its applied index.
  const uint64_t index = std::max(position.entry_index, position.commit_index) + 1;
  const uint64_t term = std::max(position.entry_term, position.term);
  Bytes frames = encode_frame(
      position, Record::kEntryType,
      encode_protobuf_field(Entry::kTerm, term) + encode_protobuf_field(Entry::kIndex, index));
  frames += encode_frame(position, Record::kStateType,
                         encode_protobuf_field(HardState::kTerm, term) +
                             encode_protobuf_field(HardState::kCommit, index));
  fs::resize_file(path, position.offset);
  if (!(std::ofstream(path, std::ios::binary | std::ios::app) << frames << std::flush))
    throw std::runtime_error("cannot write " + path.string());
  return index;
}

}  // namespace alate
