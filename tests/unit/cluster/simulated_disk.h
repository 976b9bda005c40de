#pragma once

#include <map>
#include <string>

#include "cluster/storage/files/disk.h"
#include "unit/cluster/simulated_catalog.h"

namespace alate {

/// The contents of one machine's disk, which outlive its nodes.
struct SimulatedDrive {
  using FileMap = std::map<std::string, Bytes>;

  /// Each partial file is kept, torn or lost, and each removed file may return.
  void lose_power(SimulatedNetwork& network);
  /// Alters or truncates about half of the committed files.
  void corrupt_files(SimulatedNetwork& network);
  uint64_t get_free_bytes() const;

  FileMap files;
  FileMap partial_files;
  FileMap removed_files;  ///< Since the last power loss.
  uint64_t capacity_bytes = uint64_t{100} << 30;
  bool is_failing = false;   ///< Every read and write fails with kIoError.
  Duration listing_delay{};  ///< Added to the time for which the result of a listing is in transit.
  size_t replica_commit_count = 0;
};

/// Everything of a simulated cluster that survives a power loss.
struct SimulatedStorage {
  explicit SimulatedStorage(SimulatedNetwork& network) : quorum(network) {}

  SimulatedDrive& get_drive(const SimulatedNode& node) {
    const Member& member = node.membership.get_self();
    return drives[member.is_ephemeral ? kSimulatedClientMachine : member.machine];
  }

  SimulatedQuorum quorum;
  std::map<std::string, SimulatedDrive> drives;  ///< By machine.
};

/// One node's access to a drive. An operation takes effect after a random delay, unless the node
/// has crashed by then, and its callback runs after another.
class SimulatedDisk final : public Disk {
 public:
  SimulatedDisk(SimulatedStorage& storage, SimulatedNode& node)
      : network_(storage.quorum.get_network()), node_(node), drive_(storage.get_drive(node)) {}

  void write_chunk(std::string path, uint64_t offset, SharedBytes content,
                   Callback callback) override;
  void commit_file(std::string path, const ContentHash& hash, Callback callback) override;
  void read_file(std::string path, const ContentHash& hash, Callback callback) override;
  void hash_file(std::string path, Callback callback) override;
  void read_chunk(std::string path, uint64_t offset, size_t size, Callback callback) override;
  void remove_file(std::string path, Callback callback) override;
  void list_files(std::string directory, Callback callback) override;
  void compute_hash(SharedBytes content, Callback callback) override;

 private:
  void queue_operation(std::function<DiskResult()> apply, Callback callback);
  void complete_operation(const DiskResult& result, const Callback& callback);

  SimulatedNetwork& network_;
  SimulatedNode& node_;
  SimulatedDrive& drive_;
  Instant last_operation_time_;
};

}  // namespace alate
