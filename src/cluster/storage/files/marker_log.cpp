#include "cluster/storage/files/marker_log.h"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <utility>

#include "cluster/wire_format.h"

namespace alate {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr size_t kSegmentSize = 256 << 10;
constexpr size_t kMaxSurplusSegmentCount = 256;
constexpr size_t kMaxSurplusBytes = 4 << 20;
constexpr size_t kSequenceDigitCount = 16;

struct SegmentName {
  uint64_t sequence_number = 0;
  ContentHash hash{};

  std::string format_path() const {
    return fmt::format("{}/{:016x}{}", kMarkerDirectory, sequence_number, format_hex(hash));
  }

  static std::optional<SegmentName> parse_path(std::string_view path) {
    const std::string_view digits = path.substr(kMarkerDirectory.size() + 1);
    SegmentName name;
    if (digits.size() != kSequenceDigitCount + 2 * name.hash.size() ||
        digits.find_first_not_of("0123456789abcdef") != std::string_view::npos) {
      return std::nullopt;
    }
    boost::algorithm::unhex(digits.substr(0, kSequenceDigitCount), &name.sequence_number);
    boost::algorithm::unhex(digits.substr(kSequenceDigitCount), name.hash.data());
    return name;
  }
};

/// Returns false if `content` is malformed.
bool visit_markers(ByteView content, const MarkerLog::Visitor& visit) {
  try {
    ByteReader reader(content);
    if (reader.read_byte() != kFormatVersion) return false;
    const auto cluster_id = reader.read_fixed<uint64_t>();
    while (!reader.is_at_end()) {
      CatalogChange change{.key = std::string(reader.read_bytes()),
                           .revision = reader.read_varint()};
      if (const ByteView value = reader.read_bytes(); !value.empty()) change.value = value;
      visit(change, cluster_id);
    }
    return true;
  } catch (const DecodeError&) {
    return false;
  }
}

}  // namespace

void MarkerLog::load_markers(const Visitor& visit, const std::function<void()>& on_done) {
  disk_.list_files(std::string(kMarkerDirectory), guard_.wrap([=, this](const DiskResult& result) {
    has_listing_failed_ = result.failure.has_value();
    if (!result.failure) add_listed_segments(result.entries, segments_);
    is_incomplete_ = segments_.empty();
    load_segment(0, visit, on_done);
  }));
}

void MarkerLog::add_listed_segments(const std::vector<DiskEntry>& entries,
                                    std::vector<DiskEntry>& target) {
  for (const DiskEntry& entry : entries) {
    target.push_back(entry);
    if (const std::optional<SegmentName> name = SegmentName::parse_path(entry.path))
      last_sequence_number_ = std::max(last_sequence_number_, name->sequence_number);
  }
}

void MarkerLog::load_segment(size_t index, const Visitor& visit,
                             const std::function<void()>& on_done) {
  if (index == segments_.size()) return on_done();
  const std::string& path = segments_[index].path;
  const SegmentName name = SegmentName::parse_path(path).value_or(SegmentName());
  disk_.read_file(path, name.hash, guard_.wrap([=, this](const DiskResult& result) {
    if (result.failure || !visit_markers(*result.content, visit)) is_incomplete_ = true;
    load_segment(index + 1, visit, on_done);
  }));
}

void MarkerLog::append_marker(const CatalogChange& change) {
  ByteWriter writer(buffer_);
  writer.write_bytes(change.key);
  writer.write_varint(change.revision);
  writer.write_bytes(change.value ? *change.value : ByteView());
  if (buffer_.size() >= kSegmentSize) write_segment();
}

void MarkerLog::flush_markers() {
  if (!buffer_.empty() && pending_write_count_ == 0) write_segment();
}

void MarkerLog::sync_markers(std::function<void()> on_done) {
  sync_callbacks_.push_back(std::move(on_done));
  if (!buffer_.empty()) write_segment();
  if (pending_write_count_ == 0) run_sync_callbacks();
}

void MarkerLog::run_sync_callbacks() {
  for (const auto& callback : std::exchange(sync_callbacks_, {})) callback();
}

void MarkerLog::write_segment_after_listing() {
  if (pending_write_count_ > 0) return;  // The pending listing is followed by a write of `buffer_`.
  ++pending_write_count_;
  disk_.list_files(std::string(kMarkerDirectory), guard_.wrap([this](const DiskResult& result) {
    --pending_write_count_;
    if (result.failure) {
      buffer_.clear();
      is_incomplete_ = true;
      return run_sync_callbacks();
    }
    has_listing_failed_ = false;
    // Like unreadable segments, they are removed once a compaction has succeeded.
    add_listed_segments(result.entries, obsolete_segments_);
    write_segment();
  }));
}

void MarkerLog::write_segment() {
  if (has_listing_failed_) return write_segment_after_listing();
  const SharedBytes content =
      share_bytes(encode_fields(kFormatVersion, cluster_id_) + std::exchange(buffer_, {}));
  ++pending_write_count_;
  const uint64_t sequence_number = ++last_sequence_number_;
  disk_.compute_hash(content, guard_.wrap([=, this](const DiskResult& hashed) {
    const DiskEntry segment{SegmentName{sequence_number, hashed.hash}.format_path(),
                            content->size()};
    // If the write fails, so does the commit.
    disk_.write_chunk(segment.path, 0, content, [](const DiskResult&) {});
    disk_.commit_file(segment.path, hashed.hash, guard_.wrap([=, this](const DiskResult& result) {
      finish_write(segment, result.failure.has_value());
    }));
  }));
}

void MarkerLog::finish_write(const DiskEntry& segment, bool has_failed) {
  if (has_failed) {
    is_incomplete_ = true;
    disk_.remove_file(segment.path, [](const DiskResult&) {});
  } else {
    segments_.push_back(segment);
  }
  if (--pending_write_count_ > 0) return;
  run_sync_callbacks();
  if (is_compacting_ || is_incomplete_) return;
  for (const DiskEntry& obsolete : std::exchange(obsolete_segments_, {})) {
    disk_.remove_file(obsolete.path, [](const DiskResult&) {});
  }
}

bool MarkerLog::needs_compaction(uint64_t live_bytes) const {
  uint64_t byte_count = 0;
  for (const DiskEntry& segment : segments_) byte_count += segment.size;
  return is_incomplete_ || byte_count > 2 * live_bytes + kMaxSurplusBytes ||
         segments_.size() > 4 * live_bytes / kSegmentSize + kMaxSurplusSegmentCount;
}

void MarkerLog::begin_compaction() {
  is_compacting_ = true;
  is_incomplete_ = false;
  obsolete_segments_.insert(obsolete_segments_.end(), segments_.begin(), segments_.end());
  segments_.clear();
}

void MarkerLog::end_compaction() {
  is_compacting_ = false;
  write_segment();
}

}  // namespace alate
