#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/storage/files/file_record.h"

// A *prefix* is the written form of a list without its closing parenthesis, such as "(prices 2027".
// It covers the lists that begin with its elements.

namespace alate {

/// A retirement is the inline file with this prefix, so each store has a commit marker of it.
inline constexpr std::string_view kRetirementFilePrefix = "retired/";
/// A put has a condition for each prefix of its name within these limits.
inline constexpr size_t kMaxRetiredElementCount = 8;
inline constexpr size_t kMaxRetiredPrefixSize = 1024;

struct RetirementRecord {
  enum class State : uint8_t {
    kPending,  ///< The owners are being checked. Anyone may remove the record, which has no marker.
    kSweeping,  ///< Final. Names under it may remain in the catalog.
    kSwept,
  };

  std::string prefix;
  std::string user;
  State state = State::kPending;
  /// The greatest FileRecord::first_revision of the names that it retires. A greater one was put in
  /// a recovered cluster that lacked this record, and is kept.
  Revision max_first_revision = 0;
  Revision revision = kAbsentRevision;  ///< Of the catalog entry. Not part of encode().

  bool is_final() const { return state != State::kPending; }
  std::string get_key() const;
  /// A FileRecord.
  Bytes encode() const;
  /// Returns nothing unless `entry` is a retirement that this release can read.
  static std::optional<RetirementRecord> decode(const CatalogEntry& entry);

  /// These change the catalog's entry if it still has `revision`.
  CatalogTransaction make_update(State new_state) const;
  CatalogTransaction make_removal() const { return {{{get_key(), revision}}, {{get_key(), {}}}}; }
};

/// The catalog key. All retirements are under that of the empty string.
std::string get_retirement_key(std::string_view prefix);
/// The prefixes that cover the written name `name` and can be retired, shortest first.
std::vector<std::string_view> list_name_prefixes(std::string_view name);
/// Adds a condition that each of those has no record.
void add_retirement_conditions(std::vector<CatalogTransaction::Condition>& conditions,
                               std::string_view name);
/// Whether `entry` exists and is a pending retirement.
bool is_pending_retirement(const CatalogEntry& entry);

}  // namespace alate
