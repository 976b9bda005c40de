#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "cluster/catalog/catalog.h"

namespace alate {

// etcd's JSON omits fields with default values, and has bytes in base64 and integers in strings.
// Decoders throw DecodeError.

/// A record's checksum does not match.
class CorruptRecordError : public DecodeError {
 public:
  CorruptRecordError() : DecodeError("a catalog record is corrupt") {}
};

std::string encode_base64(ByteView bytes);

/// Returns null, which is also an empty range, for a missing field.
const nlohmann::json& get_field(const nlohmann::json& object, const char* name);
uint64_t read_integer_field(const nlohmann::json& object, const char* name);
Bytes read_bytes_field(const nlohmann::json& object, const char* name);
bool read_flag_field(const nlohmann::json& object, const char* name);
Revision read_response_revision(const nlohmann::json& response);

/// The least key after all keys that start with `prefix`. If none exists, etcd's "\0".
std::string compute_prefix_end(std::string prefix);
/// The `key` and `range_end` fields for the keys from `start` up to, and excluding, `end`.
nlohmann::json encode_key_range(const std::string& start, const std::string& end);

/// etcd's value is the catalog's, followed by the 8-byte XXH3 checksum of the key and the value.
std::string encode_record(ByteView key, ByteView value);
/// Decodes a KeyValue message, and verifies its checksum.
CatalogEntry decode_record(const nlohmann::json& key_value);

/// The operations that read the key of each condition.
nlohmann::json encode_condition_reads(const CatalogTransaction& transaction);
/// One key in 512, selected by its hash, also exists with this prefix. See PageReader.
inline constexpr char kSampleKeyPrefix[] = "sample/";
/// A TxnRequest with no failure branch. It also maintains the samples of its keys.
nlohmann::json encode_transaction(const CatalogTransaction& transaction);
/// Decodes the TxnResponse of encode_condition_reads().
std::vector<CatalogEntry> decode_condition_reads(const CatalogTransaction& transaction,
                                                 const nlohmann::json& response);

}  // namespace alate
