#pragma once

#include "cluster/request_service.h"
#include "cluster/service_frames.h"
#include "cluster/storage/files/file_index.h"
#include "cluster/storage/replicas/replica_transfer.h"

namespace alate {

// To a store leader.

/// Of a file that the sender has just committed.
struct FileAnnouncement {
  std::string key;
  FileRecord record;
};
struct FileAnnouncementsFrame {
  TrailingList<FileAnnouncement> announcements;
};
using StorageFrames = ServiceFrames<ServiceId::kDatasets, FileAnnouncementsFrame>;

constexpr auto get_last_enumerator(MarkerReply::Freshness /*type*/) {
  return MarkerReply::Freshness::kCurrent;
}

struct FindMarkerRequest {
  static constexpr std::string_view kMethod = "file.find_marker";
  using Reply = MarkerReply;
  TrailingView key;
};

struct ReportDamagedReplicaRequest {
  static constexpr std::string_view kMethod = "file.damaged";
  using Reply = EmptyReply;
  TrailingView key;
};

/// Makes the leader's store take over the replica in `source`.
struct MoveReplicaRequest {
  static constexpr std::string_view kMethod = "file.move";
  using Reply = EmptyReply;
  StoreId source = 0;
  TrailingView key;
};

/// The reply is that of ReplicaDrain::count_dependent_files().
struct CountDependentFilesRequest {
  static constexpr std::string_view kMethod = "file.count_dependent";
  using Reply = std::optional<uint64_t>;
};

// To any server.

/// The reply is empty if the chunk cannot be read.
struct ReadChunkRequest {
  static constexpr std::string_view kMethod = "file.chunk";
  using Reply = TrailingView;
  UploadId upload_id{};
  uint64_t offset = 0;
};

constexpr auto get_last_enumerator(TransferFailure::Kind /*type*/) {
  return TransferFailure::Kind::kTargetDiskFailed;
}

/// Makes the receiver write a replica to its disk.
struct CopyReplicaRequest {
  static constexpr std::string_view kMethod = "file.copy";
  struct Reply {
    std::optional<TransferFailure> failure;
  };
  ReplicaSource source;
  TrailingView content;  ///< Only of a small file.
};

struct IsUploadingRequest {
  static constexpr std::string_view kMethod = "file.is_uploading";
  using Reply = bool;
  UploadId upload_id{};
};

struct HashReplicaRequest {
  static constexpr std::string_view kMethod = "file.hash";
  struct Reply {
    TrailingOptional<ContentHash> hash;  ///< Nothing if the replica is unreadable.
  };
  UploadId upload_id{};
};

}  // namespace alate
