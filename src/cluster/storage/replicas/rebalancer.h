#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/storage/replicas/replica_reconciler.h"
#include "cluster/storage/replicas/store_balance.h"

namespace alate {

/// After the servers have changed, moves holders and replicas to this store, one at a time, until
/// it has its share. Each store leader runs one, and decides from its own FileIndex.
///
/// 1. A node is named as a holder only after it has loaded the value, or has found its memory full.
///    Holders that the user chose never move.
/// 2. A replica moves through ReplicaReconciler, under its invariants, and only while no repair is
///    pending. It never leaves the store of a holder, which loads it after a restart.
class Rebalancer {
 public:
  Rebalancer(const StorageContext& context, FileIndex& index, const StoreTable& stores,
             ReplicaReconciler& reconciler);

  void handle_tick();

 private:
  /// A scan that measures the loads, a scan that selects files, and their moves.
  struct Round {
    StoreBalance memory;
    StoreBalance disk;
    std::map<NodeId, int64_t> held_bytes;
    std::string measured_key;  // The loads include the files up to this one.
    bool is_measured = false;
    uint64_t next_rank = 0;
    // By rank, except that the files which this store holds, or is to hold, are first.
    std::map<std::pair<bool, uint64_t>, std::string> selected_keys;
    std::string holder_move_key;               // Of the latest attempt to move a holder.
    Revision move_revision = kAbsentRevision;  // Of the latest move.
    bool has_failed = false;
    std::optional<IncrementalScan<FileIndex::EntryMap>> measurement_scan;
    std::optional<IncrementalScan<FileIndex::EntryMap>> selection_scan;
    CallbackGuard guard;
  };
  /// A source is zero if that kind of copy should not move.
  struct Move {
    FileRecord file;
    DatasetRecordPtr dataset;
    StoreId holder_source = 0;
    StoreId replica_source = 0;
    bool is_held_here = false;
  };

  bool is_round_current() const;
  void start_round();
  void add_loads(const std::string& key, const FileRecord* file, int64_t sign);
  void finish_measurement();
  std::optional<Move> plan_move(const std::string& key) const;
  void select_file(const std::string& key);
  void schedule_move(Duration delay);
  void start_move();
  void move_holder(const Move& move);
  void finish_move(uint64_t size, Revision revision);
  void finish_round();
  StoreId get_node_store(NodeId node) const;

  StorageContext context_;
  FileIndex& index_;
  const StoreTable& stores_;
  ReplicaReconciler& reconciler_;
  uint64_t placement_version_ = 0;
  Instant tick_time_;
  Instant next_round_time_ = Instant::max();
  bool is_filling_ = false;  // The store has been underloaded, and may still lack its share.
  std::unique_ptr<Round> round_;
};

}  // namespace alate
