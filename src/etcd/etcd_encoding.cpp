#include "etcd/etcd_encoding.h"

#include <openssl/evp.h>
#include <xxhash.h>

#include <charconv>

namespace alate {
namespace {

using nlohmann::json;
using Checksum = uint64_t;

constexpr uint64_t kKeysPerSample = 512;

Checksum compute_checksum(ByteView key, ByteView value) {
  return XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size()));
}

std::string_view read_text_field(const json& object, const char* name) {
  const json& field = get_field(object, name);
  if (field.is_null()) return "";
  if (!field.is_string()) throw DecodeError(std::string(name) + " is not a JSON string");
  return field.get_ref<const std::string&>();
}

/// Avoids initializer lists, which copy their elements.
json make_key_object(ByteView key) {
  json object;
  object["key"] = encode_base64(key);
  return object;
}

json encode_write(const std::string& key, const std::optional<Bytes>& value) {
  json operation;
  json& write = operation[value ? "request_put" : "request_delete_range"];
  write = make_key_object(key);
  if (value) write["value"] = encode_record(key, *value);
  return operation;
}

}  // namespace

std::string encode_base64(ByteView bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
  return text;
}

const json& get_field(const json& object, const char* name) {
  static const json missing_field;
  const auto field = object.find(name);
  return field != object.end() ? *field : missing_field;
}

uint64_t read_integer_field(const json& object, const char* name) {
  const std::string_view text = read_text_field(object, name);
  uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

Bytes read_bytes_field(const json& object, const char* name) {
  const std::string_view text = read_text_field(object, name);
  Bytes bytes(text.size(), '\0');
  const int size =
      EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()), text.size());
  if (size < 0) throw DecodeError(std::string(name) + " is not base64");
  bytes.resize(size - text.ends_with('=') - text.ends_with("=="));
  return bytes;
}

bool read_flag_field(const json& object, const char* name) {
  const json& field = get_field(object, name);
  return field.is_boolean() && field.get<bool>();
}

Revision read_response_revision(const json& response) {
  return read_integer_field(get_field(response, "header"), "revision");
}

std::string compute_prefix_end(std::string prefix) {
  prefix.erase(prefix.find_last_not_of('\xFF') + 1);
  if (prefix.empty()) return {'\0'};
  ++reinterpret_cast<unsigned char&>(prefix.back());
  return prefix;
}

json encode_key_range(const std::string& start, const std::string& end) {
  json range = make_key_object(start.empty() ? std::string{'\0'} : start);
  range["range_end"] = encode_base64(end);
  return range;
}

std::string encode_record(ByteView key, ByteView value) {
  Bytes record(value);
  ByteWriter(record).write_fixed(compute_checksum(key, value));
  return encode_base64(record);
}

CatalogEntry decode_record(const json& key_value) {
  CatalogEntry entry{read_bytes_field(key_value, "key"), read_bytes_field(key_value, "value"),
                     read_integer_field(key_value, "mod_revision")};
  if (entry.value.size() < sizeof(Checksum)) throw CorruptRecordError();
  ByteReader reader(entry.value);
  const ByteView value = reader.read_raw(entry.value.size() - sizeof(Checksum));
  if (reader.read_fixed<Checksum>() != compute_checksum(entry.key, value))
    throw CorruptRecordError();
  entry.value.resize(value.size());
  return entry;
}

json encode_condition_reads(const CatalogTransaction& transaction) {
  json reads = json::array();
  for (const auto& condition : transaction.conditions)
    reads.emplace_back()["request_range"] = make_key_object(condition.key);
  return reads;
}

json encode_transaction(const CatalogTransaction& transaction) {
  json request;
  for (const auto& [key, revision] : transaction.conditions) {
    json& comparison = request["compare"].emplace_back(make_key_object(key));
    comparison["target"] = "MOD";
    comparison["mod_revision"] = revision;
  }
  for (const auto& [key, value] : transaction.writes) {
    request["success"].push_back(encode_write(key, value));
    if (XXH3_64bits(key.data(), key.size()) % kKeysPerSample != 0) continue;
    request["success"].push_back(
        encode_write(kSampleKeyPrefix + key, value ? std::optional(Bytes()) : std::nullopt));
  }
  return request;
}

std::vector<CatalogEntry> decode_condition_reads(const CatalogTransaction& transaction,
                                                 const json& response) {
  const json& reads = get_field(response, "responses");
  if (reads.size() != transaction.conditions.size()) throw DecodeError("wrong number of reads");
  std::vector<CatalogEntry> entries;
  for (const json& read : reads) {
    const json& records = get_field(get_field(read, "response_range"), "kvs");
    entries.push_back(records.empty() ? CatalogEntry{transaction.conditions[entries.size()].key}
                                      : decode_record(records.front()));
  }
  return entries;
}

}  // namespace alate
