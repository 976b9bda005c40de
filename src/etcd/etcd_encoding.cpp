#include "etcd/etcd_encoding.h"

#include <xxhash.h>

namespace alate {
namespace {

using Checksum = uint64_t;

constexpr uint64_t kKeysPerSample = 512;

Checksum compute_checksum(ByteView key, ByteView value) {
  return XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size()));
}

Bytes encode_write(const std::string& key, const std::optional<Bytes>& value) {
  if (!value)
    return encode_operation(rpc::TxnRequest::kSuccess, rpc::Operation::kDeleteRange,
                            encode_protobuf_field(rpc::RangeRequest::kKey, key));
  return encode_operation(
      rpc::TxnRequest::kSuccess, rpc::Operation::kPut,
      encode_protobuf_field(rpc::PutRequest::kKey, key) +
          encode_protobuf_field(rpc::PutRequest::kValue, encode_record(key, *value)));
}

}  // namespace

Revision read_response_revision(ProtobufMessage response) {
  return response.get_message(rpc::kHeader).get_integer(rpc::ResponseHeader::kRevision);
}

std::string compute_prefix_end(std::string prefix) {
  prefix.erase(prefix.find_last_not_of('\xFF') + 1);
  if (prefix.empty()) return {'\0'};
  ++reinterpret_cast<unsigned char&>(prefix.back());
  return prefix;
}

Bytes encode_key_range(const std::string& start, const std::string& end) {
  return encode_protobuf_field(rpc::RangeRequest::kKey, start.empty() ? std::string{'\0'} : start) +
         encode_protobuf_field(rpc::RangeRequest::kRangeEnd, end);
}

Bytes encode_read_revision(Revision revision) {
  return encode_protobuf_field(rpc::RangeRequest::kRevision, revision) +
         encode_protobuf_field(rpc::RangeRequest::kSerializable, revision != 0);
}

Bytes encode_record(ByteView key, ByteView value) {
  Bytes record(value);
  ByteWriter(record).write_fixed(compute_checksum(key, value));
  return record;
}

CatalogEntry decode_record(ProtobufMessage key_value) {
  CatalogEntry entry{Bytes(key_value.get_bytes(rpc::KeyValue::kKey)),
                     Bytes(key_value.get_bytes(rpc::KeyValue::kValue)),
                     key_value.get_integer(rpc::KeyValue::kModRevision)};
  if (entry.value.size() < sizeof(Checksum)) throw CorruptRecordError();
  ByteReader reader(entry.value);
  const ByteView value = reader.read_raw(entry.value.size() - sizeof(Checksum));
  if (reader.read_fixed<Checksum>() != compute_checksum(entry.key, value))
    throw CorruptRecordError();
  entry.value.resize(value.size());
  return entry;
}

Bytes encode_operation(FieldNumber branch, FieldNumber kind, ByteView request) {
  return encode_protobuf_field(branch, encode_protobuf_field(kind, request));
}

Bytes encode_condition_reads(FieldNumber branch, const CatalogTransaction& transaction,
                             Revision revision) {
  Bytes reads;
  for (const auto& condition : transaction.conditions) {
    reads += encode_operation(branch, rpc::Operation::kRange,
                              encode_protobuf_field(rpc::RangeRequest::kKey, condition.key) +
                                  encode_read_revision(revision));
  }
  return reads;
}

bool is_sampled_key(ByteView key) {
  return XXH3_64bits(key.data(), key.size()) % kKeysPerSample == 0;
}

Bytes encode_transaction(const CatalogTransaction& transaction) {
  using rpc::Compare;
  Bytes request;
  for (const auto& [key, revision] : transaction.conditions) {
    request +=
        encode_protobuf_field(rpc::TxnRequest::kCompare,
                              encode_protobuf_field(Compare::kTarget, Compare::kModRevisionTarget) +
                                  encode_protobuf_field(Compare::kKey, key) +
                                  encode_protobuf_field(Compare::kModRevision, revision));
  }
  for (const auto& [key, value] : transaction.writes) {
    request += encode_write(key, value);
    if (!is_sampled_key(key)) continue;
    request += encode_write(kSampleKeyPrefix + key, value ? std::optional(Bytes()) : std::nullopt);
  }
  return request;
}

std::vector<CatalogEntry> decode_condition_reads(const CatalogTransaction& transaction,
                                                 ProtobufMessage response) {
  const auto reads = response.list_messages(rpc::TxnResponse::kResponses);
  if (reads.size() != transaction.conditions.size()) throw DecodeError("wrong number of reads");
  std::vector<CatalogEntry> entries;
  for (const ProtobufMessage read : reads) {
    const auto records =
        read.get_message(rpc::Operation::kRange).list_messages(rpc::RangeResponse::kKeyValues);
    entries.push_back(records.empty() ? CatalogEntry{transaction.conditions[entries.size()].key}
                                      : decode_record(records.front()));
  }
  return entries;
}

}  // namespace alate
