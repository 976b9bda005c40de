#include "node/components/group_client_file.h"

#include <xxhash.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <utility>

#include "base/log.h"
#include "cluster/routing/undelivered_messages.h"
#include "cluster/wire_format.h"
#include "net/private_files.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinSaveInterval = 100ms;
/// The time in the file says since when the clients may have been unreachable.
constexpr Duration kRefreshInterval = 10s;

int64_t get_unix_seconds() { return std::chrono::system_clock::now().time_since_epoch() / 1s; }

uint64_t compute_checksum(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

void write_snapshot(const std::filesystem::path& path, const std::string& server_name,
                    const Bytes& snapshot) try {
  if (snapshot.empty()) {
    std::filesystem::remove(path);
    return;
  }
  const std::string temporary_path = path.string() + '.' + server_name + ".new";
  const Bytes content = encode_fields(get_unix_seconds()) + snapshot;
  write_private_file(temporary_path, encode_fields(compute_checksum(content)) + content);
  std::filesystem::rename(temporary_path, path);
} catch (const std::exception& error) {
  log_info("group_clients_not_saved", {{"reason", error.what()}});
}

}  // namespace

GroupClientFile::GroupClientFile(Node& node, ProcessGroups& groups, std::filesystem::path path)
    : node_(node), exchange_(groups.get_exchange()), path_(std::move(path)) {
  restore_clients();
  groups.get_presence().set_change_listener(
      std::bind_front(&GroupClientFile::handle_presence_change, this));
}

void GroupClientFile::restore_clients() try {
  std::ifstream file(path_, std::ios::binary);
  if (!file) return;
  const Bytes content(std::istreambuf_iterator<char>(file), {});
  ByteReader reader(content);
  const auto checksum = reader.read_fixed<uint64_t>();
  if (checksum != compute_checksum(ByteView(content).substr(sizeof(checksum))))
    throw DecodeError("the checksum does not match");
  const auto save_time = reader.read_fixed<int64_t>();
  const int64_t now = get_unix_seconds();
  if (save_time <= now - kAbandonmentTimeout / 1s) return;
  // The clock may have been set back.
  exchange_.restore_clients(reader.get_remaining(),
                            std::chrono::seconds(std::max<int64_t>(now - save_time, 1)));
} catch (const std::exception& error) {
  log_warning("group_clients_not_restored", {{"path", path_.string()}, {"reason", error.what()}});
}

void GroupClientFile::handle_presence_change(NodeId host) {
  if (!is_client_node(node_.get_membership(), host) || std::exchange(has_unsaved_change_, true))
    return;
  Endpoint& endpoint = node_.get_endpoint();
  endpoint.cancel_timer(timer_);
  timer_ = endpoint.start_timer(std::max(next_save_time_ - endpoint.get_now(), Duration()),
                                [this] { save_clients(); });
}

void GroupClientFile::save_clients() {
  Endpoint& endpoint = node_.get_endpoint();
  if (write_thread_.has_work(this)) {
    timer_ = endpoint.start_timer(kMinSaveInterval, [this] { save_clients(); });
    return;
  }
  has_unsaved_change_ = false;
  next_save_time_ = endpoint.get_now() + kMinSaveInterval;
  // Any other server keeps its timer, since it may become the writer.
  if (is_writer()) {
    const Bytes snapshot = exchange_.export_clients();
    write_thread_.submit_work(this,
                              std::bind_front(write_snapshot, path_, node_.get_name(), snapshot));
    if (snapshot.empty()) return;
  }
  timer_ = endpoint.start_timer(kRefreshInterval, [this] { save_clients(); });
}

bool GroupClientFile::is_writer() const {
  const Membership& membership = node_.get_membership();
  const std::vector<const Member*>& servers = membership.get_servers();
  const auto first = std::ranges::find(servers, membership.get_self().store_id, &Member::store_id);
  return first != servers.end() && (*first)->id == node_.get_id();
}

}  // namespace alate
