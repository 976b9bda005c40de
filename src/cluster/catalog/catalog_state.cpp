#include "cluster/catalog/catalog_state.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace alate {

size_t measure_transaction(const CatalogTransaction& transaction) {
  size_t byte_count = 0;
  for (const auto& condition : transaction.conditions) byte_count += condition.key.size();
  for (const auto& [key, value] : transaction.writes)
    byte_count += key.size() + (value ? value->size() : 0);
  return byte_count;
}

std::optional<CatalogFailure> check_transaction_limits(const CatalogTransaction& transaction) {
  std::set<std::string_view> written_keys;
  for (const auto& write : transaction.writes) written_keys.insert(write.key);
  if (written_keys.size() < transaction.writes.size() || written_keys.contains("") ||
      std::ranges::count(transaction.conditions, "", &CatalogTransaction::Condition::key) != 0) {
    return CatalogFailure{CatalogFailure::Kind::kNotApplied,
                          "a catalog transaction has an empty key, or writes a key twice"};
  }
  const size_t key_count = std::max(transaction.conditions.size(), transaction.writes.size());
  const size_t byte_count = measure_transaction(transaction);
  if (key_count <= kMaxTransactionKeyCount && byte_count <= kMaxTransactionBytes)
    return std::nullopt;
  return CatalogFailure{
      CatalogFailure::Kind::kNoSpace,
      fmt::format("a catalog transaction of {} keys and {} bytes exceeds the limit of {} and {}",
                  key_count, byte_count, kMaxTransactionKeyCount, kMaxTransactionBytes)};
}

CatalogEntry CatalogState::read_entry(const std::string& key) const {
  const auto record = records_.find(key);
  if (record == records_.end()) return {.key = key};
  return {key, record->second.value, record->second.revision};
}

CatalogResult CatalogState::get_entry(const std::string& key) const {
  return {.revision = revision_, .entries = {read_entry(key)}};
}

CatalogResult CatalogState::list_entries(const CatalogRange& range) const {
  CatalogResult result{.revision = revision_};
  auto record = range.after_key < range.prefix ? records_.lower_bound(range.prefix)
                                               : records_.upper_bound(range.after_key);
  for (; record != records_.end() && record->first.starts_with(range.prefix); ++record) {
    result.has_more = result.entries.size() == range.limit;
    if (result.has_more) break;
    result.entries.push_back({record->first, record->second.value, record->second.revision});
  }
  return result;
}

CatalogResult CatalogState::commit_transaction(const CatalogTransaction& transaction) {
  if (auto failure = check_transaction_limits(transaction)) return {.failure = std::move(failure)};
  CatalogResult conflict{.revision = revision_};
  bool has_conflict = false;
  for (const auto& [key, revision] : transaction.conditions)
    has_conflict |= conflict.entries.emplace_back(read_entry(key)).revision != revision;
  if (has_conflict) return conflict;

  std::vector<CatalogChange> changes;
  for (const auto& [key, value] : transaction.writes) {
    if (value) records_[key] = {*value, revision_ + 1};
    if (value || records_.erase(key) != 0) changes.push_back({key, value, revision_ + 1});
  }
  if (!changes.empty()) ++revision_;
  feed_.publish_changes(std::move(changes));
  return {.revision = revision_, .is_committed = true};
}

}  // namespace alate
