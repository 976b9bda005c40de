#include "cluster/catalog/catalog_messages.h"

#include "cluster/wire_format.h"

namespace alate {
namespace {

bool read_flag(ByteReader& reader) { return reader.read_byte() != 0; }
std::string read_string(ByteReader& reader) { return std::string(reader.read_bytes()); }

void write_optional_value(ByteWriter& writer, const std::optional<Bytes>& value) {
  writer.write_byte(value.has_value());
  if (value) writer.write_bytes(*value);
}

std::optional<Bytes> read_optional_value(ByteReader& reader) {
  return read_flag(reader) ? std::optional(read_string(reader)) : std::nullopt;
}

}  // namespace

void write_range(ByteWriter writer, const CatalogRange& range) {
  writer.write_bytes(range.prefix);
  writer.write_bytes(range.after_key);
  writer.write_varint(range.limit);
}

CatalogRange read_range(ByteReader& reader) {
  return {read_string(reader), read_string(reader), reader.read_varint()};
}

void write_transaction(ByteWriter writer, const CatalogTransaction& transaction) {
  writer.write_varint(transaction.conditions.size());
  for (const auto& [key, revision] : transaction.conditions) {
    writer.write_bytes(key);
    writer.write_varint(revision);
  }
  writer.write_varint(transaction.writes.size());
  for (const auto& [key, value] : transaction.writes) {
    writer.write_bytes(key);
    write_optional_value(writer, value);
  }
  writer.write_byte(transaction.needs_second_disk);
}

CatalogTransaction read_transaction(ByteReader& reader) {
  CatalogTransaction transaction;
  for (size_t count = reader.read_count(); count > 0; --count)
    transaction.conditions.push_back({read_string(reader), reader.read_varint()});
  for (size_t count = reader.read_count(); count > 0; --count)
    transaction.writes.push_back({read_string(reader), read_optional_value(reader)});
  transaction.needs_second_disk = read_flag(reader);
  return transaction;
}

void write_catalog_result(ByteWriter writer, const CatalogResult& result) {
  writer.write_byte(result.failure.has_value());
  if (result.failure) {
    writer.write_fixed(result.failure->kind);
    return writer.write_bytes(result.failure->message);
  }
  writer.write_varint(result.revision);
  writer.write_byte(result.is_committed);
  writer.write_byte(result.has_more);
  writer.write_varint(result.entries.size());
  for (const CatalogEntry& entry : result.entries) {
    writer.write_bytes(entry.key);
    writer.write_bytes(entry.value);
    writer.write_varint(entry.revision);
  }
}

CatalogResult read_catalog_result(ByteReader& reader) {
  if (read_flag(reader)) {
    return {.failure = CatalogFailure{read_enum(reader, CatalogFailure::Kind::kNoSpace),
                                      read_string(reader)}};
  }
  CatalogResult result{.revision = reader.read_varint(),
                       .is_committed = read_flag(reader),
                       .has_more = read_flag(reader)};
  for (size_t count = reader.read_count(); count > 0; --count)
    result.entries.push_back({read_string(reader), read_string(reader), reader.read_varint()});
  return result;
}

void write_watch_update(ByteWriter writer, const WatchUpdate& update) {
  writer.write_byte(update.is_compacted);
  writer.write_varint(update.changes.size());
  for (const CatalogChange& change : update.changes) {
    writer.write_bytes(change.key);
    write_optional_value(writer, change.value);
    writer.write_varint(change.revision);
  }
}

WatchUpdate read_watch_update(ByteReader& reader) {
  WatchUpdate update{.is_compacted = read_flag(reader)};
  for (size_t count = reader.read_count(); count > 0; --count) {
    update.changes.push_back(
        {read_string(reader), read_optional_value(reader), reader.read_varint()});
  }
  return update;
}

void write_store_usage(ByteWriter writer, const std::optional<StoreUsage>& usage) {
  writer.write_byte(usage.has_value());
  if (!usage) return;
  writer.write_raw(encode_fields(usage->stored_bytes, usage->free_bytes, usage->file_count,
                                 usage->under_replicated_count, usage->is_decommissioned));
}

std::optional<StoreUsage> read_store_usage(ByteReader& reader) {
  if (!read_flag(reader)) return std::nullopt;
  return StoreUsage{reader.read_fixed<uint64_t>(), reader.read_fixed<uint64_t>(),
                    reader.read_fixed<uint64_t>(), reader.read_fixed<uint64_t>(),
                    read_flag(reader)};
}

void write_catalog_status(ByteWriter writer, const CatalogStatus& status) {
  writer.write_varint(status.cluster_id);
  writer.write_byte(status.has_quorum);
  writer.write_byte(status.is_settled);
  writer.write_byte(status.is_draining);
  writer.write_byte(status.is_superseded);
  writer.write_varint(status.database_bytes);
  writer.write_varint(status.members.size());
  for (const CatalogStatus::Member& member : status.members) {
    writer.write_varint(member.store_id);
    writer.write_bytes(member.machine);
    writer.write_fixed(member.role);
    writer.write_byte(member.is_up);
    writer.write_fixed(member.contact);
    writer.write_byte(member.is_inactive);
    writer.write_byte(member.is_awaited);
  }
  write_store_usage(writer, status.usage);
  if (status.is_store_drained) writer.write_byte(1);
}

CatalogStatus read_catalog_status(ByteReader& reader) {
  CatalogStatus status{.cluster_id = reader.read_varint(),
                       .has_quorum = read_flag(reader),
                       .is_settled = read_flag(reader),
                       .is_draining = read_flag(reader),
                       .is_superseded = read_flag(reader),
                       .database_bytes = reader.read_varint()};
  for (size_t count = reader.read_count(); count > 0; --count) {
    status.members.push_back({reader.read_varint(), read_string(reader),
                              read_enum(reader, CatalogStatus::Role::kLeader), read_flag(reader),
                              read_enum(reader, CatalogStatus::Contact::kLive), read_flag(reader),
                              read_flag(reader)});
  }
  status.usage = read_store_usage(reader);
  status.is_store_drained = !reader.is_at_end() && read_flag(reader);
  return status;
}

}  // namespace alate
