#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace alate {

/// The position of a transaction in the catalog's history. Concurrent transactions on disjoint keys
/// may share a revision; two writes of one key never do.
using Revision = uint64_t;
/// The revision of a key that does not exist.
inline constexpr Revision kAbsentRevision = 0;

/// Every request completes within this time.
inline constexpr std::chrono::milliseconds kCatalogTimeout{4000};
/// Limits of one transaction: conditions, writes, and the bytes of all keys and values.
inline constexpr size_t kMaxTransactionKeyCount = 128;
inline constexpr size_t kMaxTransactionBytes = size_t{512} << 10;
inline constexpr size_t kMaxPageEntryCount = 1000;

struct CatalogEntry {
  std::string key;
  Bytes value;
  Revision revision = kAbsentRevision;  ///< Of the last write.

  bool exists() const { return revision != kAbsentRevision; }
};

struct CatalogFailure {
  enum class Kind : uint8_t {
    kNotApplied,  ///< Had no effect, and never will. Every failed read has this kind.
    kUnknown,     ///< The transaction may have committed, or may still commit at any later time.
    kNoSpace,     ///< Not applied: the catalog is full, or the transaction exceeds the limits.
  };
  Kind kind = Kind::kNotApplied;
  std::string message;  ///< For the user.
};

/// The other fields are meaningful only without `failure`.
struct CatalogResult {
  std::optional<CatalogFailure> failure;
  /// The result reflects exactly the transactions up to this revision. After a commit, it is the
  /// revision of every key that was written.
  Revision revision = 0;
  /// get_entry(): one entry, which may not exist. list_entries(): the page, sorted by key.
  /// commit_transaction(): none if it committed, else the current entry of each condition's key.
  std::vector<CatalogEntry> entries;
  bool is_committed = false;  ///< commit_transaction(): all conditions held.
  bool has_more = false;      ///< list_entries(): keys follow the last entry.
};

struct CatalogRange {
  std::string prefix;
  std::string after_key;              ///< The last key of the previous page, or empty.
  size_t limit = kMaxPageEntryCount;  ///< From 1 to kMaxPageEntryCount.
};

/// Applies all `writes` atomically if all `conditions` hold. No key may be written twice.
struct CatalogTransaction {
  struct Condition {
    std::string key;
    Revision revision = kAbsentRevision;  ///< The expected CatalogEntry::revision.
  };
  struct Write {
    std::string key;
    std::optional<Bytes> value;  ///< Nothing deletes the key.
  };
  std::vector<Condition> conditions;
  std::vector<Write> writes;
  /// If one machine has a majority of the voters, the result also waits until the disk of another
  /// has its revision. See find_second_member().
  bool needs_second_disk = false;
};

struct CatalogChange {
  std::string key;
  std::optional<Bytes> value;  ///< Nothing if the key was deleted.
  Revision revision = 0;
};

struct WatchUpdate {
  std::vector<CatalogChange> changes;  ///< By ascending revision. A revision is never split.
  /// Changes were discarded before this watch received them, and the watch has ended. List the
  /// prefix again, and start another watch.
  bool is_compacted = false;
};

using WatchId = uint64_t;

/// A cluster's small durable facts: a linearizable map from nonempty byte strings to byte strings.
///
/// 1. Every request takes effect atomically between its call and its callback, except as
///    CatalogFailure::Kind says. Requests that overlap are not ordered, even from one caller.
/// 2. Every callback of a request runs exactly once, within kCatalogTimeout, unless the catalog is
///    destroyed first. Without a quorum a request fails: it never reports that a key is absent.
/// 3. Callbacks run like timer callbacks: never inside a call to the catalog, and they may call it.
/// 4. A watch receives every change under its prefix once and in order, until it is cancelled or
///    compacted. It may lag, and it resumes by itself after an outage.
class Catalog {
 public:
  using Callback = std::function<void(const CatalogResult&)>;
  using WatchCallback = std::function<void(const WatchUpdate&)>;

  Catalog() = default;
  Catalog(const Catalog&) = delete;
  Catalog& operator=(const Catalog&) = delete;
  virtual ~Catalog() = default;

  virtual void get_entry(std::string key, Callback callback) = 0;
  /// Each page is read at its own revision. To mirror a prefix, read all pages and then watch from
  /// the revision of the first.
  virtual void list_entries(CatalogRange range, Callback callback) = 0;
  virtual void commit_transaction(CatalogTransaction transaction, Callback callback) = 0;

  /// Reports the changes under `prefix` whose revisions exceed `after_revision`.
  virtual WatchId start_watch(std::string prefix, Revision after_revision,
                              WatchCallback callback) = 0;
  /// No callback follows. Does nothing if `watch` has ended.
  virtual void cancel_watch(WatchId watch) = 0;

  /// The end of a timeout's message: "; " and what restarted members wait for, if they do.
  virtual std::string describe_outage() const { return ""; }
};

}  // namespace alate
