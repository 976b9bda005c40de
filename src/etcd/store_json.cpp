#include "etcd/store_json.h"

#include <xxhash.h>

#include <nlohmann/json.hpp>

namespace alate {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CatalogMember, etcd_id, store_id, key, is_learner)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberList, term, members, removed_store_id,
                                                log_index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberRun, start_count, run_id, progress)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PeerRecord, machine, address, last_run, is_inactive)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StoreIdentity, store_id, cluster_id,
                                                previous_cluster_id, earlier_cluster_ids)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LocalMemberState, key, has_log, is_damaged,
                                                stop_digest, runs, member_list, records, address,
                                                former_addresses, waived_keys, is_decommissioned)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LogPosition, term, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LogState, term, position)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LogEntry, position, content)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RestartStatus, needs_answers, log, stop_answers,
                                                commit_answers, awaited_stores, awaited_addresses,
                                                log_tail, waived_stores)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(EtcdHealth, is_ready, is_serving, is_leader,
                                                is_full, term, database_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SupervisorStatus, identity, session_id, sequence,
                                                machine, address, key, phase, is_disk_full,
                                                is_draining, is_joining, health, runs, member_list,
                                                records, settled_tokens, is_inactive,
                                                is_member_list_saved, waived_keys, restart,
                                                awaits_recovery, decommissioned_stores)

namespace {

using nlohmann::json;

std::string format_json(const json& value) {
  return value.dump(-1, ' ', false, json::error_handler_t::replace);  // A label may not be UTF-8.
}

uint64_t compute_checksum(const json& content) {
  const std::string text = format_json(content);
  return XXH3_64bits(text.data(), text.size());
}

/// A file that needs none of these fields has the original format.
void remove_unused_fields(json& content) {
  for (const char* name : {"earlier_cluster_ids", "former_addresses", "waived_keys"}) {
    if (content.value(name, json()).empty()) content.erase(name);
  }
  if (content.value("address", "").empty()) content.erase("address");
  for (const char* name : {"is_inactive", "is_decommissioned"}) {
    if (!content.value(name, false)) content.erase(name);
  }
  if (!content.contains("records")) return;
  for (json& entry : content["records"]) {  // Pairs of a store id and a PeerRecord.
    if (!entry[1].value("is_inactive", false)) entry[1].erase("is_inactive");
  }
  json& list = content["member_list"];
  for (const char* name : {"removed_store_id", "log_index"}) {
    if (list[name] == 0) list.erase(name);
  }
}

}  // namespace

template <typename T>
std::string encode_checked_json(const T& content) {
  json document;
  remove_unused_fields(document["content"] = content);
  document["checksum"] = compute_checksum(document["content"]);
  return format_json(document) + "\n";
}

template <typename T>
T decode_checked_json(ByteView text) {
  try {
    const json document = json::parse(text);
    const json& content = document.at("content");
    if (document.at("checksum") != compute_checksum(content))
      throw DecodeError("the checksum does not match");
    return content.get<T>();
  } catch (const json::exception& error) {
    throw DecodeError(error.what());
  }
}

template std::string encode_checked_json(const StoreIdentity&);
template std::string encode_checked_json(const LocalMemberState&);
template std::string encode_checked_json(const SupervisorStatus&);
template StoreIdentity decode_checked_json(ByteView);
template LocalMemberState decode_checked_json(ByteView);
template SupervisorStatus decode_checked_json(ByteView);

}  // namespace alate
