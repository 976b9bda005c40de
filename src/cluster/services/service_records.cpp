#include "cluster/services/service_records.h"

#include <fmt/format.h>

#include <charconv>

#include "base/mix_bits.h"

namespace alate {

size_t compute_shard_index(ByteView key) {
  uint64_t hash = key.size();
  for (size_t offset = 0; offset < key.size(); offset += sizeof(uint64_t)) {
    uint64_t word = 0;
    copy_bytes(key.substr(offset, sizeof(word)), reinterpret_cast<char*>(&word));
    hash = mix_bits(hash + word + kGoldenRatio);
  }
  return hash % kShardCount;
}

std::string get_shard_key_prefix(uint64_t service_id) {
  return fmt::format("shard/{:016x}/", service_id);
}

std::string get_shard_key(const ShardAddress& shard) {
  return fmt::format("{}{:02}", get_shard_key_prefix(shard.service_id), shard.index);
}

std::string get_service_file_prefix(uint64_t service_id) {
  return fmt::format("service/{:016x}/", service_id);
}

std::string get_initial_state_key(uint64_t service_id) {
  return get_service_file_prefix(service_id) + "initial";
}

std::string get_handler_key(const ServiceRecord& service) {
  return fmt::format("{}handler/{:016x}", get_service_file_prefix(service.id), service.handler_id);
}

std::optional<ServiceRecord> parse_handler_key(const std::string& key) {
  constexpr size_t kDigitCount = 16;
  ServiceRecord service{.state = ServiceState::kLive};
  if (key.size() != get_handler_key(service).size()) return std::nullopt;
  const char* const id = key.data() + key.find('/') + 1;
  const char* const end = key.data() + key.size();
  std::from_chars(id, end, service.id, 16);
  std::from_chars(end - kDigitCount, end, service.handler_id, 16);
  return get_handler_key(service) == key ? std::optional(service) : std::nullopt;
}

std::string get_shard_file_prefix(const ShardAddress& shard) {
  return fmt::format("{}{:02}/", get_service_file_prefix(shard.service_id), shard.index);
}

}  // namespace alate
