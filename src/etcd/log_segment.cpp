#include "etcd/log_segment.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/algorithm/hex.hpp>
#include <boost/crc.hpp>
#include <deque>

#include "etcd/protobuf.h"
#include "net/private_files.h"

namespace alate {
namespace {

namespace fs = std::filesystem;

// A segment is named SEQUENCE-FIRST_INDEX.wal. It has frames and then zeros. A frame is a 64-bit
// header, a Record message, and padding to a multiple of 8 bytes.
constexpr size_t kFrameAlignment = 8;
constexpr int kPaddingShift = 56;
constexpr uint64_t kPaddingFlag = 0x80;
constexpr size_t kSectorBytes = 512;
/// More than the gateways of two machines have in flight.
constexpr size_t kMaxTailBytes = size_t{6} << 20;

// The field numbers of record.proto and raft.proto.
struct Record {
  enum : FieldNumber { kType = 1, kChecksum = 2, kData = 3 };
  enum Type : uint8_t { kEntryType = 2, kStateType = 3, kChecksumType = 4, kSnapshotType = 5 };
};
struct Entry {
  enum : FieldNumber { kTerm = 2, kIndex = 3 };
};
struct HardState {
  enum : FieldNumber { kTerm = 1, kVote = 2, kCommit = 3 };
};
struct Snapshot {
  enum : FieldNumber { kIndex = 1, kTerm = 2 };
};

/// No member has this id, so a member that has voted for it grants no vote in that term.
constexpr uint64_t kUnknownCandidate = UINT64_MAX;

/// The state of the log after the frames that have been read or written.
struct LogCursor {
  size_t offset = 0;      // In the current segment.
  uint32_t checksum = 0;  // CRC-32C of the data of all records so far.
  LogPosition last_entry;
  LogPosition snapshot;  // etcd uses it only once `commit_index` has reached it.
  uint64_t commit_index = 0;
  uint64_t term = 0;
  uint64_t vote = 0;
  std::deque<std::pair<LogPosition, Bytes>> tail;
  size_t tail_bytes = 0;
};

class SegmentFile {
 public:
  SegmentFile(const fs::path& path, int flags)
      : path_(path), file_(open_private_file(path, flags)), size_(fs::file_size(path)) {}

  size_t get_size() const { return size_; }
  /// The result is shorter than `size` at the end of the file.
  Bytes read_range(size_t offset, size_t size) const {
    Bytes content(std::min(size, size_ - std::min(offset, size_)), '\0');
    check_result(::pread(file_.get(), content.data(), content.size(), static_cast<off_t>(offset)) ==
                     std::ssize(content),
                 "read");
    return content;
  }
  void write_durably(size_t offset, ByteView content) const {
    check_result(::pwrite(file_.get(), content.data(), content.size(),
                          static_cast<off_t>(offset)) == std::ssize(content) &&
                     ::fsync(file_.get()) == 0,
                 "write");
  }

 private:
  void check_result(bool has_succeeded, const std::string& action) const {
    if (!has_succeeded)
      throw std::system_error(errno, std::generic_category(),
                              "cannot " + action + " " + path_.string());
  }

  fs::path path_;
  FileDescriptor file_;
  size_t size_;
};

uint32_t extend_checksum(uint32_t checksum, ByteView data) {
  // Boost takes the initial remainder with its bits in reverse order.
  uint32_t remainder = 0;
  for (int bit = 0; bit < 32; ++bit) remainder = remainder << 1 | (~checksum >> bit & 1);
  boost::crc_optimal<32, 0x1EDC6F41, 0, 0xFFFFFFFF, true, true> crc(remainder);
  crc.process_bytes(data.data(), data.size());
  return crc.checksum();
}

void add_entry(LogCursor& cursor, ProtobufMessage entry) {
  cursor.last_entry = {entry.get_integer(Entry::kTerm), entry.get_integer(Entry::kIndex)};
  auto& tail = cursor.tail;
  for (; !tail.empty() && tail.back().first.index + 1 != cursor.last_entry.index; tail.pop_back())
    cursor.tail_bytes -= tail.back().second.size();
  tail.emplace_back(cursor.last_entry, entry.bytes);
  for (cursor.tail_bytes += entry.bytes.size(); cursor.tail_bytes > kMaxTailBytes; tail.pop_front())
    cursor.tail_bytes -= tail.front().second.size();
}

void apply_record(LogCursor& cursor, ProtobufMessage record) {
  const uint64_t type = record.get_integer(Record::kType);
  const uint64_t checksum = record.get_integer(Record::kChecksum);
  const ProtobufMessage data = record.get_message(Record::kData);
  if (type != Record::kChecksumType && checksum != extend_checksum(cursor.checksum, data.bytes))
    throw DecodeError("the checksum does not match");
  cursor.checksum = checksum;
  if (type == Record::kEntryType) {
    add_entry(cursor, data);
  } else if (type == Record::kSnapshotType) {
    cursor.snapshot = {data.get_integer(Snapshot::kTerm), data.get_integer(Snapshot::kIndex)};
  } else if (type == Record::kStateType) {
    cursor.term = data.get_integer(HardState::kTerm);
    cursor.vote = data.get_integer(HardState::kVote);
    cursor.commit_index = data.get_integer(HardState::kCommit);
    if (cursor.commit_index < cursor.snapshot.index) return;
    const LogPosition snapshot = std::exchange(cursor.snapshot, {});
    if (snapshot.index <= cursor.last_entry.index && snapshot.term <= cursor.last_entry.term)
      return;
    cursor.last_entry = snapshot;  // A leader's snapshot has replaced the entries.
    cursor.tail = {{snapshot, {}}};
    cursor.tail_bytes = 0;
  }
}

/// A power loss leaves zeros in the sectors of the last write that it has interrupted.
bool has_unwritten_sector(ByteView content, size_t offset) {
  while (!content.empty()) {
    const ByteView part = content.substr(0, kSectorBytes - offset % kSectorBytes);
    if (part.find_first_not_of('\0') == ByteView::npos) return true;
    content.remove_prefix(part.size());
    offset += part.size();
  }
  return false;
}

/// Returns false at the end of the log.
bool read_frame(LogCursor& cursor, const SegmentFile& segment) {
  const size_t start = cursor.offset + sizeof(uint64_t);
  if (start > segment.get_size()) return false;
  const auto header =
      ByteReader(segment.read_range(cursor.offset, sizeof(uint64_t))).read_fixed<uint64_t>();
  const size_t size = header % (uint64_t{1} << kPaddingShift);
  const size_t end = start + size + (header >> kPaddingShift) % kFrameAlignment;
  if (header == 0 || end > segment.get_size()) return false;
  const Bytes content = segment.read_range(start, end - start);
  try {
    apply_record(cursor, {ByteView(content).substr(0, size)});
  } catch (const DecodeError&) {
    if (has_unwritten_sector(content, start)) return false;
    throw;
  }
  cursor.offset = end;
  return true;
}

Bytes encode_frame(LogCursor& cursor, Record::Type type, ByteView data) {
  cursor.checksum = extend_checksum(cursor.checksum, data);
  const Bytes record = encode_protobuf_field(Record::kType, type) +
                       encode_protobuf_field(Record::kChecksum, cursor.checksum) +
                       encode_protobuf_field(Record::kData, data);
  const uint64_t padding = -record.size() % kFrameAlignment;
  Bytes frame;
  ByteWriter(frame).write_fixed<uint64_t>(
      record.size() | (padding == 0 ? 0 : kPaddingFlag | padding) << kPaddingShift);
  return frame + record + Bytes(padding, '\0');
}

Bytes encode_state_frame(LogCursor& cursor, uint64_t term, uint64_t commit_index) {
  return encode_frame(cursor, Record::kStateType,
                      encode_protobuf_field(HardState::kTerm, term) +
                          encode_protobuf_field(HardState::kVote, kUnknownCandidate) +
                          encode_protobuf_field(HardState::kCommit, commit_index));
}

LogCursor read_log(const std::vector<fs::path>& segments) {
  LogCursor cursor;
  for (const fs::path& path : segments) {
    const SegmentFile segment(path, O_RDONLY);
    cursor.offset = 0;
    while (read_frame(cursor, segment)) continue;
  }
  if (cursor.offset == 0) throw DecodeError("etcd's log is missing or empty");
  return cursor;
}

/// Keeps the preallocated space. The remains of an interrupted write must not follow `frames`.
void append_frames(const fs::path& path, size_t offset, ByteView frames) {
  constexpr size_t kBlockBytes = size_t{256} << 10;
  const SegmentFile segment(path, O_RDWR);
  for (size_t start = offset; start < segment.get_size(); start += kBlockBytes) {
    const size_t last_index = segment.read_range(start, kBlockBytes).find_last_not_of('\0');
    if (last_index != Bytes::npos) segment.write_durably(start, Bytes(last_index + 1, '\0'));
  }
  segment.write_durably(offset, frames);
}

}  // namespace

LogState read_log_state(const std::vector<fs::path>& segments, LogTail& tail) {
  const LogCursor cursor = read_log(segments);
  for (const auto& [position, content] : cursor.tail)
    tail.push_back({position, boost::algorithm::hex(content)});
  return {std::max(cursor.term, cursor.last_entry.term), cursor.last_entry};
}

void repair_log(const std::vector<fs::path>& segments, const LogRepair& repair) {
  LogCursor cursor = read_log(segments);
  Bytes frames;
  if (cursor.term < repair.min_term || (cursor.term == repair.min_term && cursor.vote == 0))
    frames = encode_state_frame(cursor, repair.min_term, cursor.commit_index);
  bool follows_last_entry = false;
  for (const LogEntry& entry : repair.entries) {
    if (follows_last_entry)
      frames += encode_frame(cursor, Record::kEntryType, boost::algorithm::unhex(entry.content));
    follows_last_entry |= entry.position == cursor.last_entry;
  }
  if (!frames.empty()) append_frames(segments.back(), cursor.offset, frames);
}

std::optional<uint64_t> commit_log_tail(const std::vector<fs::path>& segments) {
  LogCursor cursor;
  try {
    cursor = read_log(segments);
  } catch (const DecodeError&) {
    return std::nullopt;
  }
  // With this empty entry, etcd always has one to apply and so reports its applied index.
  const uint64_t index = std::max(cursor.last_entry.index, cursor.commit_index) + 1;
  const uint64_t term = std::max(cursor.last_entry.term, cursor.term);
  Bytes frames = encode_frame(
      cursor, Record::kEntryType,
      encode_protobuf_field(Entry::kTerm, term) + encode_protobuf_field(Entry::kIndex, index));
  frames += encode_state_frame(cursor, term, index);
  append_frames(segments.back(), cursor.offset, frames);
  return index;
}

}  // namespace alate
