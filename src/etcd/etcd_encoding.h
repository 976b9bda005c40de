#pragma once

#include <string>

#include "cluster/catalog/catalog.h"
#include "etcd/etcd_schema.h"

namespace alate {

// The catalog's records and transactions as etcd's messages. Decoders throw DecodeError.

/// A record's checksum does not match.
class CorruptRecordError : public DecodeError {
 public:
  CorruptRecordError() : DecodeError("a catalog record is corrupt") {}
};

/// A deletion of this key adds an entry to Raft's log, and changes no record or revision.
inline constexpr char kUnusedKey[] = "cluster/unused";

Revision read_response_revision(ProtobufMessage response);

/// The least key after all keys that start with `prefix`. If none exists, etcd's "\0".
std::string compute_prefix_end(std::string prefix);
/// The `key` and `range_end` fields for the keys from `start` up to, and excluding, `end`.
Bytes encode_key_range(const std::string& start, const std::string& end);

/// The fields of a RangeRequest that one member answers from its own replica at `revision`.
Bytes encode_read_revision(Revision revision);

/// etcd's value is the catalog's, followed by the 8-byte XXH3 checksum of the key and the value.
Bytes encode_record(ByteView key, ByteView value);
/// Decodes a KeyValue message, and verifies its checksum.
CatalogEntry decode_record(ProtobufMessage key_value);

/// An operation of `kind` in the `branch` of a TxnRequest.
Bytes encode_operation(FieldNumber branch, FieldNumber kind, ByteView request);
/// The `branch` of a TxnRequest that reads the key of each condition, at `revision` unless that is
/// zero. A read at a revision involves only the member that gets it.
Bytes encode_condition_reads(FieldNumber branch, const CatalogTransaction& transaction,
                             Revision revision = 0);
/// One key in 512, selected by its hash, also exists with this prefix. See PageReader.
inline constexpr char kSampleKeyPrefix[] = "sample/";
bool is_sampled_key(ByteView key);
/// A TxnRequest with no failure branch. It also maintains the samples of its keys.
Bytes encode_transaction(const CatalogTransaction& transaction);
/// Decodes the TxnResponse of encode_condition_reads().
std::vector<CatalogEntry> decode_condition_reads(const CatalogTransaction& transaction,
                                                 ProtobufMessage response);

}  // namespace alate
