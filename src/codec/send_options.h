#pragma once

namespace alate {

/// Variations on the rules of docs/sending.md, for copy_to_message and encode_value.
///
/// Those two and freeze_value may move objects out of the sender's heap: cells that are sent for
/// the first time, with their contents, and large graphs. They then throw CollectionRequest, and
/// the heap must be collected before it is used again. The VM does that and executes the built-in
/// procedure again, so call them before any other effect. Any other caller catches the request,
/// calls Machine::collect and tries again.
struct alignas(4) SendOptions {
  /// Every read-only part stays read-only and is shared, not copied. By default only the results
  /// of `freeze` do. For a task's procedure and dataset, and for migration.
  bool keeps_read_only = false;
  /// Clear it if the sender is about to exit, so that a large graph will not be sent again.
  bool moves_large_graphs = true;
  /// Unshared cells and top-level bindings are copied, and the heap is left unchanged.
  bool is_migration = false;
  /// Parts of datasets stay read-only and are shared.
  bool shares_datasets = false;
};

/// A task fans out into processes that read its dataset, which must cost no copy of it.
inline constexpr SendOptions kSpawnOptions = {.shares_datasets = true};

inline constexpr SendOptions kMigrationOptions = {
    .keeps_read_only = true, .moves_large_graphs = false, .is_migration = true};

}  // namespace alate
