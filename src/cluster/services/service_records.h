#pragma once

#include <optional>
#include <string>

#include "base/ids.h"
#include "cluster/frame_codec.h"

// What the catalog stores for services:
//
//   service/NAME                        a ServiceRecord, which is never deleted
//   shard/ID/INDEX                      a ShardRecord
//   shard/ID/adoption                   written with a start or upgrade that a recovery has adopted
//   shard/ID/INDEX/adoption             which former cluster's log a ServiceAdopter has adopted
//   file/service/ID/initial             the initial state
//   file/service/ID/handler/HANDLER_ID  the handler. Its metadata is NAME.
//   file/service/ID/INDEX/FIRST-LAST    the changes of a shard's commits FIRST to LAST

namespace alate {

/// Part of the stored format, as is compute_shard_index().
inline constexpr size_t kShardCount = 16;
inline constexpr size_t kMaxServiceNameSize = 1024;
inline constexpr char kServiceKeyPrefix[] = "service/";
inline constexpr char kServiceFormatVersion = 1;

size_t compute_shard_index(ByteView key);

enum class ServiceState : uint8_t {
  kLive,
  kDropping,  ///< Dropped, but some of its files and shard records may remain.
  kDropped,
};
constexpr ServiceState get_last_enumerator(ServiceState /*type*/) { return ServiceState::kDropped; }

struct ServiceRecord {
  ServiceState state = ServiceState::kDropped;
  uint64_t id = 0;          ///< Random, so a name that is used again has another one.
  uint64_t handler_id = 0;  ///< See make_next_handler_id().
  std::string user;
};

/// Every takeover and every commit of the shard replaces it by compare-and-set.
struct ShardRecord {
  NodeId owner = kNoNode;
  Varint epoch;          ///< The number of takeovers.
  Varint commit_number;  ///< Of the last commit. The first has the number 1.
};

struct ShardAddress {
  std::string name;
  uint64_t service_id = 0;
  uint8_t index = 0;

  auto operator<=>(const ShardAddress&) const = default;
};

template <typename Record>
Bytes encode_service_record(const Record& record) {
  return kServiceFormatVersion + encode_frame(record);
}

/// Reads the result of encode_service_record(). Throws DecodeError, also for a later version.
template <typename Record>
Record read_service_record(ByteReader& reader) {
  if (reader.read_byte() != kServiceFormatVersion)
    throw_decode_error("the record has a format version that this release cannot read");
  return read_field<Record>(reader);
}

/// Returns nothing where read_service_record() throws.
template <typename Record>
std::optional<Record> try_decode_service_record(ByteView bytes) try {
  ByteReader reader(bytes);
  return read_service_record<Record>(reader);
} catch (const DecodeError&) {
  return std::nullopt;
}

inline std::string get_service_key(const std::string& name) { return kServiceKeyPrefix + name; }
std::string get_shard_key_prefix(uint64_t service_id);
std::string get_shard_key(const ShardAddress& shard);

// These are keys of the FileStore.
std::string get_service_file_prefix(uint64_t service_id);
std::string get_initial_state_key(uint64_t service_id);
std::string get_handler_key(const ServiceRecord& service);
/// The inverse. The result is live and has no user. Returns nothing for another key.
std::optional<ServiceRecord> parse_handler_key(const std::string& key);
std::string get_shard_file_prefix(const ShardAddress& shard);

}  // namespace alate
